//! R3: a backlog crosses a slow link between regions once, at the link's rate.

use recallstore_simulator::{Parameters, Simulation, get_count};

#[test]
fn a_backlog_crosses_a_slow_link_once() {
    for (region_sizes, batch_count, batch_size) in
        [(&[2, 2][..], 1, 60), (&[2, 2], 20, 1), (&[3, 1, 2], 4, 20)]
    {
        let mut parameters = Parameters::for_script(region_sizes);
        parameters.settings.tail_bytes = 1 << 20;
        parameters.settings.protocol.stream_window_bytes = 1 << 16;
        let mut cluster = Simulation::new(parameters);
        cluster.wait_for_convergence();
        cluster.check_slow_heal(batch_count, batch_size);
        assert_eq!(get_count("out of service: entries from peers are not being applied"), 0);
    }
}
