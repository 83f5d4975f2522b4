//! Reads the CPU time of a process tree.

use std::fs;

/// Returns `None` if the process is gone.
pub fn read_cpu_seconds(process_id: u32) -> Option<f64> {
    // The load generator's children are the servers, which are measured separately.
    if process_id == std::process::id() {
        return read_own_seconds(process_id);
    }
    loop {
        let children = list_children(process_id)?;
        let children_seconds: f64 = children.iter().copied().filter_map(read_cpu_seconds).sum();
        let seconds = read_own_seconds(process_id)? + read_reaped_seconds(process_id)?;
        // A child that was reaped meanwhile may have been counted twice.
        if list_children(process_id)? == children {
            return Some(seconds + children_seconds);
        }
    }
}

/// Lists the children of the main thread, the only one that forks in the measured servers.
fn list_children(process_id: u32) -> Option<Vec<u32>> {
    let text = fs::read_to_string(format!("/proc/{process_id}/task/{process_id}/children")).ok()?;
    text.split_whitespace().map(|id| id.parse().ok()).collect()
}

/// Uses the process's clock, since the 10 ms ticks of /proc add up over hundreds of processes.
fn read_own_seconds(process_id: u32) -> Option<f64> {
    let (mut clock, mut time) = (0, libc::timespec::default());
    // SAFETY: Each call writes only to the local variable that it is given.
    let is_read = unsafe {
        libc::clock_getcpuclockid(process_id.cast_signed(), &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    is_read.then_some(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9)
}

fn read_reaped_seconds(process_id: u32) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    // cutime and cstime are fields 16 and 17. Field 2, the name, may contain spaces.
    let fields = stat.rsplit_once(')')?.1.split_whitespace().skip(13).take(2);
    let tick_count = fields.map(|field| field.parse::<f64>().ok()).sum::<Option<f64>>()?;
    Some(tick_count / rustix::param::clock_ticks_per_second() as f64)
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn running_and_reaped_children_count_once() {
        let script =
            "(i=0; while [ $i -lt 300000 ]; do i=$((i+1)); done; echo; read line); echo; cat";
        let mut command = Command::new("sh");
        command.args(["-c", script]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut shell = command.spawn().unwrap();
        let mut output = shell.stdout.take().unwrap();
        output.read_exact(&mut [0]).unwrap();
        let running_seconds = read_cpu_seconds(shell.id()).unwrap();
        assert!(running_seconds > read_own_seconds(shell.id()).unwrap() + 0.05);

        drop(shell.stdin.take());
        output.read_exact(&mut [0]).unwrap();
        let reaped_seconds = read_cpu_seconds(shell.id()).unwrap();
        assert!((reaped_seconds - running_seconds).abs() < 0.04);
        shell.wait().unwrap();
    }
}
