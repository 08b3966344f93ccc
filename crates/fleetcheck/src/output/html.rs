//! What the report and the live page share. `maud` escapes every interpolated value.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::facts::Fact;

use crate::console::HumanCount;

const STYLE: &str = include_str!("../../web/style.css");

/// The style sheet and the script that one kind of page embeds.
pub struct PageAssets {
    style: &'static str,
    pub script: &'static str,
}

pub const REPORT_ASSETS: PageAssets = PageAssets {
    style: include_str!("../../web/report.css"),
    script: include_str!("../../web/report.js"),
};

pub const MUTATION_ASSETS: PageAssets = PageAssets {
    style: include_str!("../../web/mutation.css"),
    script: "",
};

pub const LIVE_ASSETS: PageAssets = PageAssets {
    style: include_str!("../../web/live.css"),
    script: include_str!("../../web/live.js"),
};

/// Renders a document that loads nothing from the network.
pub fn render_page(title: &str, assets: &PageAssets, body: &Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) }
                link rel="icon" href="data:,";
                style { (PreEscaped(STYLE)) (PreEscaped(assets.style)) }
                script type="module" { (PreEscaped(assets.script)) }
            }
            body { (body) }
        }
    }
}

pub fn render_facts(facts: &[Fact]) -> Markup {
    html! {
        dl {
            @for (label, values) in facts.iter().filter(|(_, values)| !values.is_empty()) {
                dt data-key=(label) { (label) }
                dd data-fact=(label) { @for value in values { div { (value) } } }
            }
        }
    }
}

/// The most bars that the level chart has; above it, a bar sums several levels.
const MAX_BAR_COUNT: usize = 120;

/// Renders a bar chart of the states per level.
pub fn render_levels(level_counts: &[u128]) -> Markup {
    let levels_per_bar = level_counts.len().div_ceil(MAX_BAR_COUNT).max(1);
    let bars: Vec<u128> = (level_counts.chunks(levels_per_bar))
        .map(|levels| levels.iter().sum())
        .collect();
    let Some(&maximum) = bars.iter().max() else {
        return html! {};
    };
    let last_level = level_counts.len() - 1;
    let format_levels = |bar: usize| match bar * levels_per_bar {
        first if levels_per_bar == 1 => format!("level {first}"),
        first => format!(
            "levels {first} to {}",
            last_level.min(first + levels_per_bar - 1)
        ),
    };
    html! {
        section #levels {
            h2 { "States per level" }
            p.muted { "The tallest bar is " (HumanCount(maximum)) " states. Point at a bar for its count." }
            div.chart {
                @for (bar, &count) in bars.iter().enumerate() {
                    div.level title={ (format_levels(bar)) ": " (HumanCount(count)) " states" } {
                        div.fill style={ "height:" (format_percent(count, maximum)) } {}
                    }
                }
            }
            div.axis.muted { span { "level 0" } span { "level " (last_level) } }
        }
    }
}

/// Renders a horizontal bar of length `part / whole`.
pub fn render_bar<T: Into<u128>>(part: T, whole: T) -> Markup {
    html! { div.bar { div.fill style={ "width:" (format_percent(part, whole)) } {} } }
}

pub fn format_percent<T: Into<u128>>(part: T, whole: T) -> String {
    let (part, whole) = (part.into(), whole.into());
    format!("{:.1}%", 100.0 * part as f64 / whole.max(1) as f64)
}
