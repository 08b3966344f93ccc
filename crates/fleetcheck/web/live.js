// Updates the live page in place. Nodes that did not change stay, so scrolling and selection do too.

const UPDATE_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;

/**
 * @param {Element} element
 * @param {Element} source
 * @returns {void}
 */
function updateAttributes(element, source) {
  for (const name of element.getAttributeNames()) {
    // The user opens and closes a `details` element.
    if (name !== "open" && !source.hasAttribute(name)) {
      element.removeAttribute(name);
    }
  }
  for (const { name, value } of source.attributes) {
    if (element.getAttribute(name) !== value) {
      element.setAttribute(name, value);
    }
  }
}

/**
 * @param {Node} node
 * @returns {string} A key that is equal for the old and the new version of a node.
 */
function getNodeKey(node) {
  if (!(node instanceof Element)) {
    return node.nodeName;
  }
  const key = node.getAttribute("data-key") ?? node.getAttribute("data-fact") ?? node.id;
  return `${node.nodeName}#${key}`;
}

/**
 * Sets the text of `node`, and keeps the ends of a selection that lie in it.
 * @param {Node} node
 * @param {string} text
 * @returns {void}
 */
function replaceText(node, text) {
  const selection = getSelection();
  const range = selection?.rangeCount ? selection.getRangeAt(0) : new Range();
  const { startContainer, startOffset, endContainer, endOffset } = range;
  const isEndSelected = endOffset === node.nodeValue?.length;
  node.nodeValue = text;
  if (endContainer === node) {
    range.setEnd(node, isEndSelected ? text.length : Math.min(endOffset, text.length));
  }
  if (startContainer === node) {
    range.setStart(node, Math.min(startOffset, text.length));
  }
}

/**
 * Makes `node` equal to `source`, which has the same key and may lose its children.
 * @param {Node} node
 * @param {Node} source
 * @returns {void}
 */
function updateNode(node, source) {
  if (!(node instanceof Element && source instanceof Element)) {
    if (node.nodeValue !== source.nodeValue) {
      replaceText(node, source.nodeValue ?? "");
    }
    return;
  }
  updateAttributes(node, source);
  /** @type {Map<string, ChildNode[]>} */
  const oldChildren = new Map();
  for (const child of node.childNodes) {
    const key = getNodeKey(child);
    oldChildren.set(key, [...(oldChildren.get(key) ?? []), child]);
  }
  const children = [...source.childNodes].map((child) => {
    const oldChild = oldChildren.get(getNodeKey(child))?.shift();
    if (oldChild) {
      updateNode(oldChild, child);
    }
    return oldChild ?? child;
  });
  for (const child of [...oldChildren.values()].flat()) {
    child.remove();
  }
  arrangeChildren(node, children);
}

/**
 * Puts `children` into `parent` in order. The one with the selection stays, since a move clears it.
 * @param {Element} parent
 * @param {ChildNode[]} children
 * @returns {void}
 */
function arrangeChildren(parent, children) {
  const selectedNode = getSelection()?.anchorNode ?? null;
  let current = parent.firstChild;
  for (const child of children) {
    if (child === current || child.contains(selectedNode)) {
      current = child.nextSibling;
    } else {
      parent.insertBefore(child, current);
    }
  }
}

/**
 * @param {Element} element
 * @returns {number} The height of its part on the screen, in pixels.
 */
function getVisibleHeight(element) {
  const { top, bottom } = element.getBoundingClientRect();
  return Math.min(bottom, innerHeight) - Math.max(top, 0);
}

/**
 * Runs `update`. The section that the user reads keeps its position on the screen. That is the one with the
 * selection, or else the most visible one that remains.
 * @param {() => void} update
 * @returns {void}
 */
function keepScrollPosition(update) {
  const selectedNode = getSelection()?.anchorNode ?? null;
  const sections = [...document.querySelectorAll("main > .active, #lists, #nodes")]
    .filter((element) => scrollY > 0 && getVisibleHeight(element) > 0)
    .map((element) => ({
      element,
      top: element.getBoundingClientRect().top,
      rank: element.contains(selectedNode) ? innerHeight + 1 : getVisibleHeight(element),
    }))
    .sort((left, right) => right.rank - left.rank);
  document.documentElement.style.overflowAnchor = "none";
  update();
  const anchor = sections.find(({ element }) => element.parentElement?.matches("body main"));
  if (anchor) {
    const offset = scrollY + anchor.element.getBoundingClientRect().top - anchor.top;
    // The part below the anchor can shrink, which must not limit the offset.
    document.documentElement.style.minHeight = `${offset + innerHeight}px`;
    scrollTo(scrollX, offset);
  } else {
    document.documentElement.style.minHeight = "";
  }
}

/** @returns {Promise<void>} */
async function updatePage() {
  const source = await fetch(location.href, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
    .then((response) => response.text())
    .then((text) => new DOMParser().parseFromString(text, "text/html").querySelector("main"))
    .catch(() => null);
  const main = document.querySelector("main");
  if (main && source) {
    keepScrollPosition(() => updateNode(main, source));
  }
  document.querySelector("#offline")?.toggleAttribute("hidden", source !== null);
  setTimeout(updatePage, UPDATE_INTERVAL_MS);
}

setTimeout(updatePage, UPDATE_INTERVAL_MS);
