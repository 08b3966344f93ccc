//! Writes generated inputs to `DIRECTORY/TARGET`, as a starting corpus for libFuzzer.

use std::path::PathBuf;
use std::{env, fs, io};

const SEED_COUNT: u64 = 200;

fn main() -> io::Result<()> {
    let argument = env::args_os().nth(1);
    let usage_error = || io::Error::other("usage: write_seeds DIRECTORY");
    let corpus_directory = PathBuf::from(argument.ok_or_else(usage_error)?);
    for target in fleetcheck_fuzz::TARGETS {
        let directory = corpus_directory.join(target.name);
        fs::create_dir_all(&directory)?;
        for seed in 0..SEED_COUNT {
            fs::write(
                directory.join(format!("seed-{seed}")),
                (target.generate_input)(seed),
            )?;
        }
    }
    Ok(())
}
