// Small helpers for the page. Text from the cluster is only ever set as text.

/** @param {string} id */
export const byID = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {(Node | string)[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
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
    for (const button of all) {
      const index = button === stop ? "0" : "-1";
      if (button.getAttribute("tabindex") !== index) button.setAttribute("tabindex", index);
    }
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

/** Sets an element's text if it differs, since setting it costs a layout. @param {Element} target @param {string} text */
export function setText(target, text) {
  if (target.textContent !== text) target.textContent = text;
}

/** Acts on a key, unless the user is typing or answering a question. @param {string} key @param {(event: KeyboardEvent) => void} act */
export function onKey(key, act) {
  document.addEventListener("keydown", (event) => {
    const isBusy = document.querySelector("dialog[open], select:focus, input:focus:not([type=checkbox], [type=range])");
    if (event.key?.toLowerCase() !== key || isBusy || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    act(event);
  });
}

/** Words a state, such as off-air. @param {string} state */
export const words = (state) => state.replace("-", " ");

/**
 * Offers the selected channel beside the whole cluster.
 * @param {HTMLSelectElement} scope @param {string} channel @returns {string} the channel if that is chosen, and otherwise ""
 */
export function offerScope(scope, channel) {
  setText(scope.options[1], channel);
  scope.options[1].hidden = !channel;
  if (!channel) scope.selectedIndex = 0;
  return scope.selectedIndex > 0 ? channel : "";
}

/** @param {number} ms */
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Fits a name into so many letters. Long names often differ only in their ends, so it is the middle that goes. @param {string} name @param {number} most */
export const shortened = (name, most) => (name.length <= most ? name : `${name.slice(0, most / 2 - 1)}…${name.slice(-most / 2)}`);
