//! How the fields of a state belong to the keys of one set, such as the documents. It affects only speed.

/// Fields are indexes into [`Description::fields`](crate::Description::fields). Keys are numbered from 1, and 0 is no key.
#[derive(Clone, Debug)]
pub struct KeyGrouping {
    pub key_count: u32,
    /// By field, the key that all its values are about.
    pub field_keys: Vec<u32>,
    /// No field occurs in two of them.
    pub references: Vec<KeyReference>,
}

/// A field whose value names a key, such as the document on which a process works.
#[derive(Clone, Debug)]
pub struct KeyReference {
    pub selector: u32,
    /// By code of `selector`.
    pub code_keys: Vec<u32>,
    /// The fields that may be about the named key. They include `selector` if it holds more than the name.
    pub fields: Vec<u32>,
}
