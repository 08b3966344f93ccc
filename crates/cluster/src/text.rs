//! Decodes the text files that users write.

/// A byte order mark selects the encoding, invalid sequences are replaced, and every line end
/// becomes LF, so that no comment extends over what an editor shows as the next line.
pub fn decode_text(bytes: &[u8]) -> String {
    let text = encoding_rs::UTF_8.decode(bytes).0;
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    // JSON has no comments, and its strings may hold Unicode line separators.
    if text.trim_start().starts_with('{') {
        return text;
    }
    text.replace(['\u{85}', '\u{2028}', '\u{2029}'], "\n")
}
