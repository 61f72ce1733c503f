// Small helpers for the page. Text from the cluster is only ever set as text.

/** @param {string} id */
export const byID = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {(Node | string)[]} children
 */
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/**
 * Makes parent hold one child for each item. A child lives as long as its key is listed, so that
 * a refresh takes no focus away and swallows no click.
 * @template Item
 * @template {HTMLElement} Child
 * @param {HTMLElement} parent
 * @param {Item[]} items
 * @param {(item: Item) => string} keyOf
 * @param {(item: Item) => Child} make
 * @param {(child: Child, item: Item) => void} update
 */
export function reconcile(parent, items, keyOf, make, update) {
  const wanted = new Set(items.map(keyOf));
  /** @type {Map<string, Child>} */
  const kept = new Map();
  for (const child of /** @type {Child[]} */ ([...parent.querySelectorAll(":scope > [data-key]")])) {
    const key = child.dataset.key ?? "";
    if (wanted.has(key)) kept.set(key, child);
    else child.remove();
  }
  const focused = /** @type {HTMLElement | null} */ (document.activeElement);
  let next = parent.querySelector(":scope > [data-key]");
  for (const item of items) {
    const child = kept.get(keyOf(item)) ?? make(item);
    child.dataset.key = keyOf(item);
    if (child === next) next = next.nextElementSibling;
    else parent.insertBefore(child, next);
    update(child, item);
  }
  if (focused !== document.activeElement) focused?.focus({ preventScroll: true }); // moving a child blurs it
}

/**
 * Makes the buttons in parent one stop for Tab, and lets the arrow keys move among them.
 * @param {HTMLElement} parent
 * @returns {() => void} to be called after the buttons have changed
 */
export function roam(parent) {
  const buttons = () => [...parent.querySelectorAll("button")];
  function keepTabStop() {
    const all = buttons();
    const stop = all.find((b) => b === document.activeElement) ?? all.find((b) => b.ariaPressed === "true") ?? all[0];
    for (const button of all) button.tabIndex = button === stop ? 0 : -1;
  }
  parent.onkeydown = (event) => {
    const all = buttons();
    const columns = all.filter((b) => b.offsetTop === all[0].offsetTop).length;
    const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columns, ArrowDown: columns, Home: -all.length, End: all.length }[event.key];
    if (step === undefined || event.altKey || all.length === 0) return;
    event.preventDefault();
    all[Math.min(Math.max(all.findIndex((b) => b === event.target) + step, 0), all.length - 1)].focus();
    keepTabStop();
  };
  return keepTabStop;
}

/** @param {number} ms */
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
