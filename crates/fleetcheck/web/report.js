// Steps through the schedule of a report. The URL fragment holds the selected step.

/**
 * @param {string} selector
 * @param {ParentNode} root
 * @returns {HTMLElement[]}
 */
function findElements(selector, root = document) {
  return [...root.querySelectorAll(selector)].filter((element) => element instanceof HTMLElement);
}

const rows = findElements("#timeline tbody tr");
const details = findElements("#schedule article");
const stateCells = findElements("#state td");
const startValues = stateCells.map((cell) => cell.textContent);
const lastIndex = rows.length - 1;

/** @returns {number} The step that the fragment names, or else the last step. */
function getSelectedIndex() {
  const match = /^#step-(\d+)$/.exec(location.hash);
  return match ? Math.min(Number(match[1]), lastIndex) : lastIndex;
}

/**
 * Shows the state after step `selectedIndex` and marks the fields that the step changed.
 * @param {number} selectedIndex
 * @returns {void}
 */
function renderState(selectedIndex) {
  /** @type {Map<string | undefined, {value: string | null, index: number}>} */
  const latestChanges = new Map();
  details.slice(0, selectedIndex + 1).forEach((detail, index) => {
    for (const change of findElements("ins", detail)) {
      latestChanges.set(change.dataset.field, { value: change.textContent, index });
    }
  });
  stateCells.forEach((cell, cellIndex) => {
    const change = latestChanges.get(cell.dataset.field);
    cell.textContent = change ? change.value : startValues[cellIndex];
    cell.classList.toggle("changed", change?.index === selectedIndex);
  });
}

/** @returns {void} */
function renderSelection() {
  const selectedIndex = getSelectedIndex();
  rows.forEach((row, index) => {
    row.ariaCurrent = index === selectedIndex ? "step" : null;
    details[index].hidden = index !== selectedIndex;
  });
  for (const source of findElements("pre.source")) {
    source.hidden = source.dataset.line !== details[selectedIndex].dataset.line;
  }
  renderState(selectedIndex);
}

/**
 * @param {KeyboardEvent} event
 * @returns {void}
 */
function handleKey(event) {
  const previous = Math.max(getSelectedIndex() - 1, 0);
  const next = Math.min(getSelectedIndex() + 1, lastIndex);
  /** @type {Record<string, number | undefined>} */
  const targets = {
    ArrowUp: previous,
    ArrowLeft: previous,
    k: previous,
    ArrowDown: next,
    ArrowRight: next,
    j: next,
    Home: 0,
    End: lastIndex,
  };
  const target = targets[event.key];
  if (target === undefined || event.altKey || event.ctrlKey || event.metaKey) {
    return;
  }
  event.preventDefault();
  location.replace(`#step-${target}`);
  renderSelection();
  rows[target].scrollIntoView({ block: "nearest" });
}

addEventListener("hashchange", renderSelection);
addEventListener("keydown", handleKey);
renderSelection();
