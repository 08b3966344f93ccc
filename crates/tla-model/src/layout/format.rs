//! Self-delimiting formats for escaped values. Every format encodes every value, and is short for
//! values that resemble its samples.

use std::collections::BTreeMap;

use fleetcheck_tla::SymbolTable;
use rustc_hash::FxHashMap;

use super::bit_stream::{BitReader, BitWriter, Encoding, count_index_bits};
use super::samples::Samples;
use crate::fault::grow_stack;
use crate::value::{Kind, Store, Value};

/// The format that has a case for every kind of value.
pub const UNIVERSAL_FORMAT: usize = 0;

/// Functions with at most this many distinct domains get one case per domain.
const MAX_DOMAIN_COUNT: usize = 16;
/// Far more than a state holds. It ends the encoding of a value that is huge as a tree.
const MAX_ENCODING_BYTES: usize = 1 << 20;

/// Nested values have the format with the given index.
#[derive(Clone)]
enum Case {
    Listed(Vec<Value>, FxHashMap<Value, usize>),
    Integer,
    /// A string or a model value, by its text.
    Symbol(Kind),
    Set(usize),
    Sequence(usize),
    FixedDomain(Value, Vec<usize>),
    /// The formats of the domain and of the items.
    Function(usize, usize),
    Other,
}

/// A value is the unary index of the first case that matches it, followed by its content.
#[derive(Clone, Default)]
pub struct Formats {
    formats: Vec<Vec<Case>>,
    symbols: SymbolTable,
}

fn create_listed_case(values: Vec<Value>) -> Case {
    let indexes = values.iter().copied().zip(0..).collect();
    Case::Listed(values, indexes)
}

impl Case {
    fn is_match(&self, store: &Store, value: Value) -> bool {
        let kind = store.get_kind(value);
        match self {
            Self::Listed(_, indexes) => indexes.contains_key(&value),
            Self::Integer => kind == Kind::Integer,
            Self::Symbol(symbol_kind) => kind == *symbol_kind,
            Self::Set(_) => kind == Kind::Set,
            Self::Sequence(_) => store.get_sequence(value).is_ok(),
            Self::FixedDomain(domain, _) => store.get_domain(value) == Ok(*domain),
            Self::Function(..) => kind == Kind::Function,
            Self::Other => true,
        }
    }
}

impl Formats {
    pub fn new(store: &Store, symbols: SymbolTable) -> Self {
        let atoms = [Value::FALSE, Value::TRUE].into_iter();
        let universal = vec![
            create_listed_case(atoms.chain(store.list_symbols()).collect()),
            Case::Integer,
            Case::Sequence(UNIVERSAL_FORMAT),
            Case::Set(UNIVERSAL_FORMAT),
            Case::Function(UNIVERSAL_FORMAT, UNIVERSAL_FORMAT),
            Case::Symbol(Kind::String),
            Case::Symbol(Kind::Model),
        ];
        Self {
            formats: vec![universal],
            symbols,
        }
    }

    /// Gives each of `domains` a short code in the universal format. A kind of message that no sample has would
    /// otherwise spell out its field names, which takes more bits than its values.
    pub fn list_domains(&mut self, domains: Vec<Value>) {
        let domain_format = self.formats.len();
        self.formats
            .push(vec![create_listed_case(domains), Case::Other]);
        for case in &mut self.formats[UNIVERSAL_FORMAT] {
            if let Case::Function(format, _) = case {
                *format = domain_format;
            }
        }
    }

    /// Adds a format for sets of unsampled elements that resemble `elements`.
    pub fn infer_set_format(&mut self, store: &Store, elements: &Samples) -> usize {
        let element_format = self.infer_format(store, elements, false);
        self.formats
            .push(vec![Case::Set(element_format), Case::Other]);
        self.formats.len() - 1
    }

    /// Adds a format. With `lists_samples`, the early samples and all atoms get short codes.
    pub fn infer_format(&mut self, store: &Store, samples: &Samples, lists_samples: bool) -> usize {
        if samples.is_empty() {
            return UNIVERSAL_FORMAT;
        }
        let mut cases = Vec::new();
        let listed = (samples.list_entries())
            .filter(|&(value, is_early)| is_early || store.get_kind(value) < Kind::Set);
        let listed: Vec<_> = listed.map(|(value, _)| value).collect();
        if lists_samples && !listed.is_empty() {
            cases.push(create_listed_case(listed));
        }
        let select_kind = |kind| samples.select_values(|value| store.get_kind(value) == kind);
        if !select_kind(Kind::Integer).is_empty() {
            cases.push(Case::Integer);
        }
        let sets = select_kind(Kind::Set);
        if !sets.is_empty() {
            cases.push(Case::Set(self.infer_item_format(store, &sets)));
        }
        self.add_function_cases(store, &select_kind(Kind::Function), &mut cases);
        cases.push(Case::Other);
        self.formats.push(cases);
        self.formats.len() - 1
    }

    fn infer_item_format(&mut self, store: &Store, containers: &Samples) -> usize {
        let items = containers.flat_map(|value| store.get_items(value).iter().copied());
        grow_stack(|| self.infer_format(store, &items, true))
    }

    fn add_function_cases(&mut self, store: &Store, functions: &Samples, cases: &mut Vec<Case>) {
        let mut groups: BTreeMap<Value, Samples> = BTreeMap::new();
        for (value, is_early) in functions.list_entries() {
            let domain = store.get_domain(value).expect("the sample is a function");
            groups.entry(domain).or_default().add_value(value, is_early);
        }
        let sequences = functions.select_values(|value| store.is_indexed(value));
        let length_count = (groups.keys().filter(|&&domain| store.is_indexed(domain))).count();
        if length_count > 1 || groups.contains_key(&Value::EMPTY_SET) {
            cases.push(Case::Sequence(self.infer_item_format(store, &sequences)));
            groups.retain(|&domain, _| !store.is_indexed(domain));
        }
        let is_record = |domain: Value| {
            let mut keys = store.get_items(domain).iter();
            store.is_indexed(domain) || keys.all(|&key| store.get_kind(key) == Kind::String)
        };
        let has_fixed_domains = groups.len() <= MAX_DOMAIN_COUNT
            && (groups.len() <= 1 || groups.keys().all(|&domain| is_record(domain)));
        if !has_fixed_domains {
            let functions = functions.select_values(|value| !store.is_indexed(value));
            let domains = functions.flat_map(|value| store.get_domain(value).ok());
            let domain_format = self.infer_format(store, &domains, true);
            let item_format = self.infer_item_format(store, &functions);
            return cases.push(Case::Function(domain_format, item_format));
        }
        for (domain, group) in groups {
            let infer_field = |index| {
                let items = group.flat_map(|value| [store.get_items(value)[index]]);
                grow_stack(|| self.infer_format(store, &items, true))
            };
            let fields = (0..store.get_items(domain).len()).map(infer_field);
            cases.push(Case::FixedDomain(domain, fields.collect()));
        }
    }

    /// The result is never empty.
    pub fn encode_value(&self, store: &Store, format: usize, value: Value) -> Encoding {
        self.encode_prefix(store, format, value, usize::MAX)
    }

    /// Returns `None` if the encoding would exceed [`MAX_ENCODING_BYTES`].
    pub fn encode_small_value(
        &self,
        store: &Store,
        format: usize,
        value: Value,
    ) -> Option<Encoding> {
        let bytes = self.encode_prefix(store, format, value, MAX_ENCODING_BYTES);
        (bytes.len() <= MAX_ENCODING_BYTES).then_some(bytes)
    }

    fn encode_prefix(
        &self,
        store: &Store,
        format: usize,
        value: Value,
        byte_limit: usize,
    ) -> Encoding {
        let mut writer = BitWriter::new(byte_limit);
        self.write_value(store, format, value, &mut writer);
        writer.into_bytes()
    }

    pub fn decode_value(&self, store: &mut Store, format: usize, bytes: &[u8]) -> Value {
        self.read_value(store, format, &mut BitReader::new(bytes))
    }

    fn write_value(&self, store: &Store, format: usize, value: Value, writer: &mut BitWriter) {
        if writer.is_full() {
            return;
        }
        let mut cases = self.formats[format].iter().enumerate();
        if let Case::Listed(values, indexes) = &self.formats[format][0] {
            if let Some(&index) = indexes.get(&value) {
                writer.write_unary(0);
                return writer.write_bits(index as u64, count_index_bits(values.len()));
            }
            cases.next();
        }
        let found = cases.find(|(_, case)| case.is_match(store, value));
        let (case_index, case) = found.expect("every format matches every value");
        writer.write_unary(case_index);
        let write_items = |format, writer: &mut BitWriter| {
            for &item in store.get_items(value) {
                self.write_value(store, format, item, writer);
            }
        };
        grow_stack(|| match case {
            Case::Listed(..) => unreachable!("only the first case lists values"),
            Case::Integer => {
                let integer = store.get_integer(value).expect("the case matches");
                writer.write_gamma(u64::from((integer << 1 ^ integer >> 31) as u32));
            }
            Case::Symbol(_) => {
                let text = store.get_symbol(value).as_str();
                writer.write_gamma(text.len() as u64);
                text.bytes()
                    .for_each(|byte| writer.write_bits(byte.into(), 8));
            }
            Case::Set(format) | Case::Sequence(format) => {
                writer.write_gamma(store.get_items(value).len() as u64);
                write_items(*format, writer);
            }
            Case::FixedDomain(_, formats) => {
                for (&format, &item) in formats.iter().zip(store.get_items(value)) {
                    self.write_value(store, format, item, writer);
                }
            }
            Case::Function(domain_format, item_format) => {
                let domain = store.get_domain(value).expect("the case matches");
                self.write_value(store, *domain_format, domain, writer);
                write_items(*item_format, writer);
            }
            Case::Other => self.write_value(store, UNIVERSAL_FORMAT, value, writer),
        });
    }

    /// If the next value is written as a set or a sequence of items, reads up to those. Returns its kind,
    /// their format and their number.
    #[inline]
    pub fn read_header(&self, format: usize, reader: &mut BitReader) -> Option<(Kind, usize, u64)> {
        let mut next = reader.clone();
        let header = match self.formats[format][next.read_unary()] {
            Case::Set(format) => (Kind::Set, format, next.read_gamma()),
            Case::Sequence(format) => (Kind::Function, format, next.read_gamma()),
            _ => return None,
        };
        *reader = next;
        Some(header)
    }

    pub fn read_value(&self, store: &mut Store, format: usize, reader: &mut BitReader) -> Value {
        let start = store.stack.len();
        let push_items = |store: &mut Store, format, count, reader: &mut BitReader| {
            grow_stack(|| {
                for _ in 0..count {
                    let item = self.read_value(store, format, reader);
                    store.stack.push(item);
                }
            });
        };
        match &self.formats[format][reader.read_unary()] {
            Case::Listed(values, _) => {
                values[reader.read_bits(count_index_bits(values.len())) as usize]
            }
            Case::Integer => {
                let code = reader.read_gamma() as u32;
                store.create_integer((code >> 1) as i32 ^ -((code & 1) as i32))
            }
            Case::Symbol(kind) => {
                let bytes = (0..reader.read_gamma()).map(|_| reader.read_bits(8) as u8);
                let text = String::from_utf8(bytes.collect()).expect("the text was a string");
                store.create_symbol(*kind, &self.symbols.get_symbol(&text))
            }
            Case::Set(format) => {
                push_items(store, *format, reader.read_gamma() as usize, reader);
                store.finish_sorted_set(start)
            }
            Case::Sequence(format) => {
                push_items(store, *format, reader.read_gamma() as usize, reader);
                store.finish_sequence(start)
            }
            Case::FixedDomain(domain, formats) => {
                for &format in formats {
                    push_items(store, format, 1, reader);
                }
                store.finish_function(*domain, start)
            }
            Case::Function(domain_format, item_format) => {
                let domain = self.read_value(store, *domain_format, reader);
                push_items(store, *item_format, store.get_items(domain).len(), reader);
                store.finish_function(domain, start)
            }
            Case::Other => self.read_value(store, UNIVERSAL_FORMAT, reader),
        }
    }
}
