//! Edits of Murphi source for Rumur, which can neither override a constant nor skip a property.

use anyhow::{Context, Result, ensure};
use regex::Regex;

/// Applies `NAME=VALUE` overrides to declarations that each start a line.
pub fn override_constants(source: &str, constants: &[String]) -> Result<String> {
    constants
        .iter()
        .try_fold(source.to_owned(), |source, constant| {
            let (name, value) = constant
                .split_once('=')
                .with_context(|| format!("constant `{constant}` is not NAME=VALUE"))?;
            let declaration = Regex::new(&format!(r"(?m)^\s*{}\s*:[^;]*;", regex::escape(name)))?;
            ensure!(
                declaration.is_match(&source),
                "the model declares no constant `{name}`"
            );
            Ok(declaration
                .replace(&source, format!("  {name}: {value};"))
                .into_owned())
        })
}

/// Removes the named `liveness`, `cover` and `terminal` properties that start a line, and fairness.
pub fn remove_reachability_properties(source: &str) -> String {
    let property =
        Regex::new(r#"(?m)^\s*(liveness|cover|terminal) "[^;]*;"#).expect("pattern is valid");
    let empty_ruleset = Regex::new(r"ruleset [^\n]* do\s*end;").expect("pattern is valid");
    let fairness = Regex::new(r"(strong )?fair rule").expect("pattern is valid");
    empty_ruleset
        .replace_all(
            &property.replace_all(&fairness.replace_all(source, "rule"), ""),
            "",
        )
        .into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn override_changes_only_the_named_constant() {
        let source = "const\n  MAX_COUNT: 1;\n  COUNT : 2; -- Comment.\n";
        assert_eq!(
            override_constants(source, &["COUNT=5".into()]).unwrap(),
            "const\n  MAX_COUNT: 1;\n  COUNT: 5; -- Comment.\n"
        );
    }

    #[test]
    fn override_of_an_undeclared_constant_is_an_error() {
        let error = override_constants("const\n  A: 1;", &["B=2".into()]).unwrap_err();
        assert_eq!(error.to_string(), "the model declares no constant `B`");
    }

    #[test]
    fn only_invariants_remain() {
        let source =
            "invariant \"a\" x;\ncover \"b\" x;\nruleset i: T do\n  liveness \"c\"\n    x;\nend;\n";
        assert_eq!(
            remove_reachability_properties(source).trim(),
            "invariant \"a\" x;"
        );
    }
}
