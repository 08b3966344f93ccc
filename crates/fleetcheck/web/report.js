// Steps through the schedule of a report. The URL fragment holds the selected step.

/**
 * @param {string} selector
 * @param {ParentNode} root
 * @returns {HTMLElement[]}
 */
function findElements(selector, root = document) {
  return [...root.querySelectorAll(selector)].filter((element) => element instanceof HTMLElement);
}

const rows = findElements(".step");
const details = findElements("#schedule article");
const stateCells = findElements("#state .value");
const startValues = stateCells.map((cell) => cell.textContent);
const [previousButton, nextButton] = findElements("nav button");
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
    source.hidden = source.dataset.source !== details[selectedIndex].dataset.source;
  }
  renderState(selectedIndex);
  findElements("#position")[0].textContent = `Step ${selectedIndex} of ${lastIndex}`;
  previousButton.toggleAttribute("disabled", selectedIndex === 0);
  nextButton.toggleAttribute("disabled", selectedIndex === lastIndex);
  findElements("aside")[0].scrollTop = 0;
  findElements("#schedule")[0].scrollIntoView({ block: "nearest" });
  rows[selectedIndex].scrollIntoView({ block: "nearest" });
}

/**
 * Selects step `index`, or the nearest one that exists, without adding to the browser's history.
 * @param {number} index
 * @returns {void}
 */
function selectStep(index) {
  location.replace(`#step-${Math.max(0, Math.min(index, lastIndex))}`);
  renderSelection();
}

/**
 * @param {KeyboardEvent} event
 * @returns {void}
 */
function handleKey(event) {
  const previous = getSelectedIndex() - 1;
  const next = getSelectedIndex() + 1;
  /** @type {Record<string, number | undefined>} */
  const targets = {
    ArrowLeft: previous,
    k: previous,
    ArrowRight: next,
    j: next,
    Home: 0,
    End: lastIndex,
  };
  const target = targets[event.key];
  if (target === undefined || event.altKey || event.ctrlKey || event.metaKey) {
    return;
  }
  // Below the schedule, the keys keep their usual meaning.
  if (findElements("#schedule")[0].getBoundingClientRect().bottom < innerHeight / 2) {
    return;
  }
  event.preventDefault();
  selectStep(target);
}

if (rows.length > 0) {
  addEventListener("hashchange", renderSelection);
  addEventListener("keydown", handleKey);
  previousButton.addEventListener("click", () => selectStep(getSelectedIndex() - 1));
  nextButton.addEventListener("click", () => selectStep(getSelectedIndex() + 1));
  renderSelection();
}
