//! Decoding and tokenization.

use crate::error::{Diagnostic, Result};
use crate::limits::MAX_FILE_BYTES;
use crate::typed::Span;

#[rustfmt::skip]
const KEYWORDS: &[&str] = &[
    "alias", "array", "assert", "assume", "begin", "boolean", "by", "case", "clear", "const",
    "cover", "do", "else", "elsif", "end", "endalias", "endexists", "endfor", "endforall",
    "endfunction", "endif", "endprocedure", "endrecord", "endrule", "endruleset", "endstartstate",
    "endswitch", "endwhile", "enum", "error", "exists", "false", "for", "forall", "function", "if",
    "invariant", "isundefined", "liveness", "of", "procedure", "put", "record", "return", "rule",
    "ruleset", "scalarset", "startstate", "switch", "then", "to", "true", "type", "undefine", "var",
    "while",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenKind {
    /// A keyword or an operator; the token's text is its canonical spelling.
    Symbol,
    Identifier,
    Number,
    /// The token's text excludes the quotes.
    String,
    End,
}

#[derive(Clone, Copy, Debug)]
pub struct Token<'a> {
    pub kind: TokenKind,
    pub text: &'a str,
    pub span: Span,
}

/// Removes a byte order mark, converts line ends to LF and replaces invalid UTF-8.
pub fn decode_source(bytes: &[u8]) -> Result<String> {
    if bytes.len() > MAX_FILE_BYTES {
        return Err(Diagnostic::without_span(format!(
            "the file exceeds the size limit of {MAX_FILE_BYTES} bytes"
        )));
    }
    if bytes.starts_with(b"\xff\xfe") || bytes.starts_with(b"\xfe\xff") {
        return Err(Diagnostic::without_span(
            "the file is encoded as UTF-16; save it as UTF-8",
        ));
    }
    let text = String::from_utf8_lossy(bytes);
    Ok(text
        .trim_start_matches('\u{feff}')
        .replace("\r\n", "\n")
        .replace('\r', "\n"))
}

/// Parses an unsigned literal: hexadecimal after `0x`, octal after `0`, and otherwise decimal.
pub fn parse_integer(text: &str) -> std::result::Result<i64, String> {
    let (digits, radix, base_name) = match text.as_bytes() {
        [b'0', b'x' | b'X', ..] => (&text[2..], 16, "hexadecimal"),
        [b'0', _, ..] => (&text[1..], 8, "octal (it starts with 0)"),
        _ => (text, 10, "decimal"),
    };
    if digits.is_empty() || !digits.chars().all(|digit| digit.is_digit(radix)) {
        return Err(format!("`{text}` is not a valid integer in {base_name}"));
    }
    i64::from_str_radix(digits, radix)
        .map_err(|_| format!("the integer `{text}` exceeds the signed 64-bit range"))
}

/// A token's kind and text, or the reason why the text is no token.
type Lexeme<'a> = std::result::Result<(TokenKind, &'a str), String>;

fn classify_word(word: &str) -> (TokenKind, &str) {
    match KEYWORDS
        .iter()
        .find(|keyword| keyword.eq_ignore_ascii_case(word))
    {
        Some(keyword) => (TokenKind::Symbol, keyword),
        None => (TokenKind::Identifier, word),
    }
}

peg::parser! {
    grammar scanner() for str {
        /// The mandatory line breaks of Unicode, except CR, which `decode_source` replaces.
        rule line_end() = ['\n' | '\x0b' | '\x0c' | '\u{85}' | '\u{2028}' | '\u{2029}']

        rule skip() = (
            [' ' | '\t' | '\u{a0}' | '\u{feff}']
            / line_end()
            / "--" (!line_end() [_])*
            / "/*" (!"*/" [_])* "*/"
        )*

        rule word_character() = ['a'..='z' | 'A'..='Z' | '0'..='9' | '_']

        rule operator() -> &'input str
            = $("==>") / "==" { "=" }
            / $(":=" / ".." / "->" / "<=" / ">=" / "!=" / "<<" / ">>" / "&&" / "||")
            / $(['!' | '%' | '&' | '('..='/' | ':'..='?' | '[' | ']' | '^' | '{'..='~'])
            / "≔" { ":=" } / "⇒" { "==>" } / "→" { "->" } / "≤" { "<=" } / "≥" { ">=" }
            / "≠" { "!=" } / "¬" { "!" } / "∧" { "&&" } / "∨" { "||" } / "∀" { "forall" }
            / "∃" { "exists" } / "×" { "*" } / ['÷' | '∕'] { "/" } / "−" { "-" }

        rule lexeme() -> Lexeme<'input>
            = text:$(['0'..='9'] word_character()*) { Ok((TokenKind::Number, text)) }
            / word:$(word_character()+) { Ok(classify_word(word)) }
            / ['"' | '“'] text:$(("\\" [_] / [^ '"' | '”'])*) [_] { Ok((TokenKind::String, text)) }
            / ['"' | '“'] { Err("the string has no closing quote".to_owned()) }
            / "/*" { Err("the comment has no closing `*/`".to_owned()) }
            / "//" { Err("a line comment starts with `--`, not `//`".to_owned()) }
            / text:operator() { Ok((TokenKind::Symbol, text)) }
            / character:[_] {
                Err(format!("unexpected character `{character}` (U+{:04X})", character as u32))
            }
            / { Ok((TokenKind::End, "")) }

        #[no_eof]
        pub rule scan_token() -> (usize, Lexeme<'input>, usize)
            = skip() start:position!() lexeme:lexeme() end:position!() { (start, lexeme, end) }
    }
}

/// Splits `source` into tokens. The last one is [`TokenKind::End`], directly after its predecessor.
pub fn tokenize_source(source: &str) -> Result<Vec<Token<'_>>> {
    let count_lines = |text: &str| text.bytes().filter(|&byte| byte == b'\n').count() as u32;
    let mut tokens = Vec::new();
    let (mut offset, mut line) = (0, 1);
    loop {
        let rest = &source[offset..];
        let (start, lexeme, end) = scanner::scan_token(rest).expect("any text has a lexeme");
        let (start, end) = if start == end { (0, 0) } else { (start, end) };
        let span = Span {
            start: (offset + start) as u32,
            end: (offset + end) as u32,
            line: line + count_lines(&rest[..start]),
        };
        let (kind, text) = lexeme.map_err(|message| Diagnostic::new(span, message))?;
        tokens.push(Token { kind, text, span });
        if kind == TokenKind::End {
            return Ok(tokens);
        }
        line += count_lines(&rest[..end]);
        offset += end;
    }
}
