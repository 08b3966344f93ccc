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
  return node instanceof Element ? `${node.nodeName}#${node.id}` : node.nodeName;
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
      node.nodeValue = source.nodeValue;
    }
    return;
  }
  updateAttributes(node, source);
  const sourceKeys = new Set([...source.childNodes].map(getNodeKey));
  for (const child of [...node.childNodes].filter((child) => !sourceKeys.has(getNodeKey(child)))) {
    child.remove();
  }
  let current = node.firstChild;
  for (const child of [...source.childNodes]) {
    if (current && getNodeKey(current) === getNodeKey(child)) {
      updateNode(current, child);
      current = current.nextSibling;
    } else {
      node.insertBefore(child, current);
    }
  }
  while (current) {
    const next = current.nextSibling;
    current.remove();
    current = next;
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
    updateNode(main, source);
  }
  document.querySelector("#offline")?.toggleAttribute("hidden", source !== null);
  setTimeout(updatePage, UPDATE_INTERVAL_MS);
}

setTimeout(updatePage, UPDATE_INTERVAL_MS);
