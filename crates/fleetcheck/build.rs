//! Sets `FLEETCHECK_BUILD_ID` to a hash of the sources of all crates and of their dependencies'
//! versions. It is the same on every platform.

use std::path::Path;

use sha2::{Digest, Sha256};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut hasher = Sha256::new();
    let sources = glob::glob("../*/src")?.collect::<Result<Vec<_>, _>>()?;
    for root in sources
        .iter()
        .map(|path| &**path)
        .chain([Path::new("../../Cargo.lock")])
    {
        println!("cargo::rerun-if-changed={}", root.display());
        for entry in walkdir::WalkDir::new(root).sort_by_file_name() {
            let entry = entry?;
            if entry.file_type().is_file() {
                hasher.update(Sha256::digest(std::fs::read(entry.path())?));
            }
        }
    }
    let id = hex::encode(&hasher.finalize()[..8]);
    println!("cargo::rustc-env=FLEETCHECK_BUILD_ID={id}");
    Ok(())
}
