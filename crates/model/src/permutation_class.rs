//! What a search of all states needs to count their orbits, in a model whose codes stand for arbitrary values.

/// The permutations of one conjugacy class.
#[derive(Clone, Debug)]
pub struct PermutationClass {
    pub size: u128,
    /// They all hold exactly in the states that one permutation of the class leaves unchanged.
    pub requirements: Vec<CodeRequirement>,
}

/// Each code of the field `source` requires a code of the field `target`. `None` stands for a field whose only code is 0.
#[derive(Clone, Debug, PartialEq)]
pub struct CodeRequirement {
    pub source: Option<u32>,
    pub target: Option<u32>,
    /// By code of `source`. `None` requires nothing.
    pub target_codes: Vec<Option<u32>>,
}

#[derive(Clone, Debug, Default)]
pub struct OrbitCounting {
    /// Without the class of the identity.
    pub classes: Vec<PermutationClass>,
    /// By rule, the rule that gets its firings. Permutations preserve the sum over the rules with one entry.
    pub rule_orbits: Vec<usize>,
    /// The start states of the source. The others are images of these.
    pub declared_start_count: usize,
}
