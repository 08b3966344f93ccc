//! The links and repository paths that the documents name must exist.

use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

const TOP_DIRECTORIES: [&str; 7] = [
    ".ci/", "benches/", "crates/", "docs/", "journal/", "models/", "scripts/",
];

fn get_repository_root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn list_documents() -> Vec<PathBuf> {
    let patterns = [
        "*.md",
        "deploy/*.md",
        "docs/*.md",
        "examples/outbox-service/*.md",
        "journal/**/*.md",
    ];
    (patterns.iter())
        .flat_map(|pattern| glob::glob(&format!("../../{pattern}")).unwrap())
        .map(Result::unwrap)
        .collect()
}

fn parse_document(path: &Path) -> Vec<Event<'static>> {
    let text = std::fs::read_to_string(path).unwrap();
    let parser = Parser::new_ext(&text, Options::ENABLE_TABLES);
    parser.map(Event::into_static).collect()
}

/// Returns the fragment that links to each heading of the document.
fn list_anchors(path: &Path) -> Vec<String> {
    let (mut anchors, mut text) = (Vec::new(), String::new());
    for event in parse_document(path) {
        match event {
            Event::Start(Tag::Heading { .. }) => text.clear(),
            Event::Text(part) | Event::Code(part) => text += &part,
            Event::End(TagEnd::Heading(_)) => {
                text.retain(|character| character.is_alphanumeric() || " -_".contains(character));
                anchors.push(text.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn is_valid_link(document: &Path, url: &str) -> bool {
    let (file, anchor) = url.split_once('#').unwrap_or((url, ""));
    let target = match file {
        "" => document.to_owned(),
        file => document.with_file_name(file),
    };
    target.exists()
        && (anchor.is_empty() || list_anchors(&target).iter().any(|name| name == anchor))
}

fn is_repository_path(code: &str) -> bool {
    TOP_DIRECTORIES
        .iter()
        .any(|prefix| code.starts_with(prefix))
        && !code.contains([' ', '*', '{'])
}

#[test]
fn links_and_repository_paths_exist() {
    let mut broken = Vec::new();
    for document in list_documents() {
        // A note of the journal names the source files of its time.
        let is_current = !document.starts_with("../../journal");
        for event in parse_document(&document) {
            match event {
                Event::Start(Tag::Link { dest_url, .. })
                    if !dest_url.contains("://") && !is_valid_link(&document, &dest_url) =>
                {
                    broken.push(format!("{}: {dest_url}", document.display()));
                }
                Event::Code(code)
                    if is_current
                        && is_repository_path(&code)
                        && !get_repository_root().join(&*code).exists() =>
                {
                    broken.push(format!("{}: {code}", document.display()));
                }
                _ => {}
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}
