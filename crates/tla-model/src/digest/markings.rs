//! The names under which the digest hashes the model values that a `SYMMETRY` permutes.
//!
//! The digest of an orbit is the sum of the terms of its states. If each value kept its name, that would take one
//! term per permutation. So only a few *marked* values keep it, and the others share one name per orbit. The sum
//! then has one distinct term per image of the marked values. A small group has all its values marked.

use std::collections::{BTreeMap, BTreeSet};

use fleetcheck_tla::Value;
use itertools::Itertools;
use rustc_hash::FxHashMap;

/// A value is marked if the marked values then have at most this many images.
const MAX_IMAGE_COUNT: usize = 24;
/// The same for the first value of each orbit.
const MAX_FIRST_IMAGE_COUNT: usize = 64;

/// Maps the name of each permuted model value to the text that is hashed for it.
pub type Marking = FxHashMap<String, String>;

type Permutation<'a> = BTreeMap<&'a str, &'a str>;

fn convert_permutation(generator: &Value) -> Permutation<'_> {
    let Value::Function(function) = generator else {
        return Permutation::new();
    };
    let pairs = function.keys.iter().zip(function.values.iter());
    Permutation::from_iter(pairs.filter_map(|pair| match pair {
        (Value::Model(name), Value::Model(image)) => Some((name.as_str(), image.as_str())),
        _ => None,
    }))
}

/// Lists the images of the tuple `names` under the group of `generators`, starting with itself. Stops
/// once it has more than `limit`.
fn list_images<'a>(
    generators: &[Permutation<'a>],
    names: &[&'a str],
    limit: usize,
) -> Vec<Vec<&'a str>> {
    let (mut images, mut index) = (vec![names.to_vec()], 0);
    let mut known = BTreeSet::from([names.to_vec()]);
    while index < images.len() && images.len() <= limit {
        for generator in generators {
            let image = Vec::from_iter(
                images[index]
                    .iter()
                    .map(|it| *generator.get(it).unwrap_or(it)),
            );
            if known.insert(image.clone()) {
                images.push(image);
            }
        }
        index += 1;
    }
    images
}

/// Lists one marking per image of the marked values. In the first, those have their own names.
pub fn list_markings(generators: &[Value]) -> Vec<Marking> {
    let generators = generators.iter().map(convert_permutation).collect_vec();
    let mut orbits: Vec<Vec<&str>> = Vec::new();
    for &name in BTreeSet::from_iter(generators.iter().flat_map(|it| it.keys())) {
        if !orbits.iter().any(|orbit| orbit.contains(&name)) {
            let images = list_images(&generators, &[name], usize::MAX);
            orbits.push(images.into_iter().flatten().sorted().collect());
        }
    }
    let mut images = vec![Vec::new()];
    for (index, &name) in orbits.iter().flat_map(|it| it.iter().enumerate()).sorted() {
        let limit = if index == 0 {
            MAX_FIRST_IMAGE_COUNT
        } else {
            MAX_IMAGE_COUNT.max(images.len())
        };
        let extended = list_images(&generators, &[&images[0][..], &[name]].concat(), limit);
        if extended.len() <= limit {
            images = extended;
        }
    }
    let create_marking = |image: &Vec<&str>| {
        let shared = orbits
            .iter()
            .flat_map(|orbit| orbit.iter().map(|&name| (name, format!("*{}", orbit[0]))));
        let marked = (image.iter().zip(&images[0])).map(|(&name, &text)| (name, text.to_owned()));
        (shared
            .chain(marked)
            .map(|(name, text)| (name.to_owned(), text)))
        .collect()
    };
    images.iter().map(create_marking).collect()
}

/// Whether two of the values that `generators` permute are hashed under one name.
pub fn has_partial_digest(generators: &[Value]) -> bool {
    !list_markings(generators)[0].values().all_unique()
}
