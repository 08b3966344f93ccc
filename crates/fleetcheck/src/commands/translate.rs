//! `fleetcheck translate`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use fleetcheck_job::{SourceFile, translate_source};

use crate::console::print_stdout;
use crate::exit::ExitStatus;
use crate::files::{read_file_bytes, stream_file};

#[derive(Args, Debug)]
#[command(after_help = "\
The rest of the file stays as it is. Options go into the file, as in `\\* PlusCal options (label, wf)`.
The other commands need no translation: they translate an algorithm that has none.

Example:
  fleetcheck translate Spec.tla")]
pub struct TranslateArguments {
    /// The module with the algorithm
    #[arg(value_name = "SPEC.tla")]
    path: PathBuf,
}

/// How the characters of a file are stored.
#[derive(Clone, Copy)]
enum Encoding {
    Utf8,
    Utf16 {
        is_big_endian: bool,
    },
    /// Any other encoding that extends ASCII. Each byte is read as one character, and so is written back unchanged.
    Bytes,
}

impl Encoding {
    /// The text keeps its byte order mark.
    fn decode_bytes(bytes: &[u8]) -> (Self, String) {
        let is_big_endian = bytes.starts_with(b"\xfe\xff");
        let decode_unit = if is_big_endian {
            u16::from_be_bytes
        } else {
            u16::from_le_bytes
        };
        if let Ok(text) = str::from_utf8(bytes) {
            (Self::Utf8, text.to_owned())
        } else if (is_big_endian || bytes.starts_with(b"\xff\xfe"))
            && let (units, []) = bytes.as_chunks()
            && let Ok(text) = char::decode_utf16(units.iter().map(|&it| decode_unit(it))).collect()
        {
            (Self::Utf16 { is_big_endian }, text)
        } else {
            (
                Self::Bytes,
                bytes.iter().map(|&it| char::from(it)).collect(),
            )
        }
    }

    fn encode_text(self, text: &str) -> Vec<u8> {
        match self {
            Self::Utf8 => text.into(),
            Self::Utf16 {
                is_big_endian: true,
            } => text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            Self::Utf16 { .. } => text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            Self::Bytes => text.chars().map(|it| it as u8).collect(),
        }
    }
}

pub fn run_translate(arguments: &TranslateArguments) -> Result<ExitStatus> {
    let name = arguments.path.display();
    print_stdout(&match translate_file(&arguments.path, &[])? {
        true => format!("Wrote the translation into {name}"),
        false => format!("The translation in {name} is up to date"),
    })?;
    Ok(ExitStatus::Success)
}

/// Returns whether the file has changed. `options` are those of `PlusCal options`.
pub fn translate_file(path: &Path, options: &[&str]) -> Result<bool> {
    let (encoding, text) = Encoding::decode_bytes(&read_file_bytes(path)?);
    let line_ending = if text.contains('\n') { "\n" } else { "\r" };
    let source = SourceFile {
        name: path.display().to_string(),
        text: text.replace(line_ending, "\n"),
    };
    let new_text = translate_source(source, options)?.replace('\n', line_ending);
    if new_text != text {
        stream_file(path, |output| {
            output.write_all(&encoding.encode_text(&new_text))
        })?;
    }
    Ok(new_text != text)
}
