//! The modules that are built in.

/// A module in which the native operators, such as `_FoldLeft`, are in scope.
pub(crate) struct BuiltinModule {
    pub name: &'static str,
    pub text: &'static str,
    /// The identifiers of TLC's version of the module, in order. TLC ranks a string by the first
    /// identifier with the same text.
    pub ranked_names: &'static str,
}

macro_rules! list_modules {
    ($directory:literal; $($name:literal $(: $ranked_names:literal)?),* $(,)?) => {
        &[$(BuiltinModule {
            name: $name,
            text: include_str!(concat!($directory, $name, ".tla")),
            ranked_names: concat!($name, " " $(, $ranked_names)?),
        }),*]
    };
}

pub(crate) const STANDARD_MODULES: &[BuiltinModule] = list_modules!["../modules/";
    "Naturals": "Nat a b n",
    "Integers": "Naturals Int a",
    "Reals": "Integers Real a b m Infinity i r",
    "Sequences": "Naturals Seq S n Nat Len s t i Append e Head Tail SubSeq m SelectSeq Test F",
    "FiniteSets": "Naturals Sequences IsFiniteSet S seq Seq s n Len Cardinality CS T x",
    "Bags": "Naturals IsABag B n Nat BagToSet SetToBag S e BagIn EmptyBag B1 B2 d Sum f DSum elt \
        BagUnion SubBag RemoveFromDom x y Combine BagSet i Biggest Range r s RSB BB BagOfAll F",
    "TLC": "Naturals Sequences FiniteSets Print out val PrintT Assert v JavaTime n Nat TLCGet i \
        TLCSet d e x f g Permutations S w SortSeq s Op Perm p Len j RandomElement Any ToString a b",
    "TLCExt": "AssertEq a b err exp e s key defaultVal n Op val oldVal v CE str expression \
        bool closure var i",
    "Randomization": "k S T n i",
    "Json": "F D d value absoluteFilename val",
    "TLAPS",
];

/// Standard modules without native operators. A file of the same name takes precedence.
pub(crate) const FALLBACK_MODULES: &[BuiltinModule] = list_modules!["../modules/";
    "RealTime": "Reals now A v D E t r",
    "Toolbox": "Naturals FiniteSets TLC f Nat",
];

/// Definitions that replace those with the same name and arity in a module of the same name. They
/// stand for the operators that TLC implements in Java.
pub(crate) const COMMUNITY_OVERRIDES: &[BuiltinModule] = list_modules!["../modules/community/";
    "BagsExt", "Bitwise", "CBOR", "CSV", "Combinatorics", "DyadicRationals", "FiniteSetsExt",
    "Functions", "GraphSearch", "GraphViz", "Graphs", "IOUtils", "SVG", "SequencesExt",
    "Statistics", "UndirectedGraphs", "VectorClocks",
];
