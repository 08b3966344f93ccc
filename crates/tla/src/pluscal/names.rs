//! The names of labels, routines and variables in the translation, where all must differ.

use std::collections::HashMap;

use super::algorithm::{Algorithm, VariableId};
use crate::{Diagnostic, Result};

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Symbol {
    Variable(VariableId),
    /// With the index of its routine.
    Label(usize, String),
    Routine(usize),
}

pub struct Names {
    pub names: HashMap<Symbol, String>,
    /// A sentence for each symbol whose name has changed.
    pub renamings: Vec<String>,
}

/// A symbol whose name another one has gains `_`, then the letters of its routine's name, and then ones,
/// until it is unique. Invariants use these names, so the order is that of the reference translator: labels,
/// procedures, processes, and the variables of processes and of procedures. Global variables keep their names.
pub fn assign_names(algorithm: &Algorithm) -> Result<Names> {
    let globals = algorithm.variables.iter().enumerate();
    let mut names = HashMap::from_iter(
        globals.map(|(index, it)| (Symbol::Variable((None, index)), it.name.clone())),
    );
    let mut symbols = Vec::new();
    for (index, routine) in algorithm.routines.iter().enumerate() {
        let owner = routine.name.as_str();
        for label in routine.list_labels() {
            let symbol = Symbol::Label(index, label.name.clone());
            if names.insert(symbol.clone(), label.name.clone()).is_some() {
                let message = format!("the label `{}` is used twice", label.name);
                return Err(Diagnostic::invalid(label.span, message));
            }
            symbols.push((0, "label", symbol, &label.name, owner));
        }
        let (rank, kind) = if routine.is_procedure {
            (1, "procedure")
        } else {
            (2, "process")
        };
        symbols.push((rank, kind, Symbol::Routine(index), &routine.name, ""));
        for (position, variable) in routine.variables.iter().enumerate() {
            let rank =
                3 + u8::from(routine.is_procedure) + u8::from(position < routine.parameter_count);
            symbols.push((
                rank,
                "variable",
                Symbol::Variable((Some(index), position)),
                &variable.name,
                owner,
            ));
        }
    }
    symbols.sort_by_key(|it| it.0);
    names.extend(symbols.iter().map(|it| (it.2.clone(), it.3.clone())));
    let mut use_counts = HashMap::<String, usize>::new();
    names
        .values()
        .for_each(|name| *use_counts.entry(name.clone()).or_default() += 1);
    let mut renamings = Vec::new();
    for (_, kind, symbol, name, owner) in symbols {
        if use_counts[name] == 1 {
            continue;
        }
        let prefixes =
            (0..=owner.len()).filter_map(|length| Some(format!("{name}_{}", owner.get(..length)?)));
        let mut candidates =
            prefixes.chain((1..).map(|count| format!("{name}_{owner}{}", "1".repeat(count))));
        let new_name = candidates
            .find(|it| !use_counts.contains_key(it))
            .expect("the candidates are endless");
        use_counts
            .entry(name.clone())
            .and_modify(|count| *count -= 1);
        use_counts.insert(new_name.clone(), 1);
        let owner = if owner.is_empty() {
            String::new()
        } else {
            format!(" of {owner}")
        };
        renamings.push(format!(
            "The {kind} {name}{owner} is renamed to {new_name}."
        ));
        names.insert(symbol, new_name);
    }
    Ok(Names { names, renamings })
}
