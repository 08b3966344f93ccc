//! The keys of a chain such as `log[server].term`, and where TLC evaluates the functions in it.

/// A key that remains to be applied to an operand.
#[derive(Clone, Copy)]
pub struct AppliedKey<V> {
    pub value: V,
    /// The key is written `.field`. TLC evaluates all values of a function to select a field.
    pub is_field: bool,
    /// The operand is not within the left operand of `[key]`, so TLC evaluates the function constructors in it.
    pub is_eager: bool,
}

impl<V: Clone> AppliedKey<V> {
    /// Creates a key that is applied before `later_keys`.
    pub fn new(value: V, is_field: bool, later_keys: &[Self]) -> Self {
        Self {
            value,
            is_field,
            is_eager: is_field && later_keys.first().is_none_or(|key| key.is_eager),
        }
    }

    /// Returns the keys for the item that `keys[0]` selects from a record or tuple. That item is evaluated with
    /// its container, unlike the body of a function constructor.
    pub fn list_item_keys(keys: &[Self]) -> impl Iterator<Item = Self> {
        keys[1..].iter().enumerate().map(|(index, key)| Self {
            is_eager: key.is_eager && (index > 0 || keys[0].is_eager),
            ..key.clone()
        })
    }
}
