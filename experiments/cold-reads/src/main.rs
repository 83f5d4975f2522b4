//! Usage: `cold-reads NEW_FILE_PATH THREAD_COUNT...`

#[cfg(target_os = "linux")]
mod measurement;
#[cfg(target_os = "linux")]
mod readers;

#[cfg(target_os = "linux")]
fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let path = arguments.next().ok_or("usage: cold-reads NEW_FILE_PATH THREAD_COUNT...")?;
    let thread_counts: Vec<usize> = arguments.map(|text| text.parse()).collect::<Result<_, _>>()?;
    Ok(measurement::compare_variants(path.as_ref(), &thread_counts)?)
}

#[cfg(not(target_os = "linux"))]
compile_error!("this experiment measures Linux system calls");
