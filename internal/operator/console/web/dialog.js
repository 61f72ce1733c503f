// The question that comes before every change. It says what will happen, and then shows the result or the error.
import { isRefusal, Refusal } from "./api.js";
import { element } from "./dom.js";
import { announce, causeOf, notify, whileWaiting } from "./notice.js";

/**
 * @typedef {object} Order
 * @property {string} consequence
 * @property {(key: string) => Promise<string>} run makes the change under an idempotency key, and words its result
 *
 * @typedef {object} Question
 * @property {string} title
 * @property {string} verb is on the button that says yes
 * @property {HTMLElement[]} [fields]
 * @property {boolean} [grave] says that viewers lose the programme, so Enter alone says no
 * @property {(answers: FormData) => Order} order throws if the answers will not do
 */

/** The longest that desktops allow by default between the clicks of a double click. */
export const DOUBLE_CLICK_MS = 500;
const DOUBLE_CLICK_PX = 8;

/** @type {MouseEvent | undefined} the last click in a question */
let answered;

// A question may close between the clicks of a double click. The second must not act on whatever lay under it.
document.addEventListener("click", (event) => {
  if (event.detail === 0) return; // a key has made it
  if (/** @type {Element} */ (event.target).closest("dialog")) {
    answered = event;
    return;
  }
  const isSoon = answered && event.timeStamp - answered.timeStamp < DOUBLE_CLICK_MS;
  if (answered && isSoon && Math.hypot(event.x - answered.x, event.y - answered.y) < DOUBLE_CLICK_PX) {
    event.stopPropagation();
    event.preventDefault();
  }
}, { capture: true });

/** The change is in the plan, but viewers do not get what was asked for. */
export class Shortfall extends Error {}

/** @param {string} label @param {Partial<HTMLInputElement>} properties */
export const textField = (label, properties) =>
  element("label", {}, label, element("input", { autocomplete: "off", spellcheck: false, ...properties }));

/** @param {string} label @param {string} name @param {string[][]} options each a value and its text @param {string} [chosen] */
export function choiceField(label, name, options, chosen) {
  const choices = options.map(([value, text = value]) => element("option", { value, selected: value === chosen }, text));
  return element("label", {}, label, element("select", { name, ariaLabel: label }, ...choices));
}

/** @param {string} label @param {Partial<HTMLInputElement>} properties */
export const checkField = (label, properties) => element("label", { className: "check" }, element("input", { type: "checkbox", ...properties }), label);

/** @param {FormData} answers @param {string} name */
export const answer = (answers, name) => String(answers.get(name) ?? "").trim();

/** @param {unknown} error */
function explain(error) {
  if (error instanceof Shortfall) return error.message;
  if (isRefusal(error, 412)) return "Not done: the channel has been changed since this opened. Cancel, and look at it again.";
  if (error instanceof Refusal && error.status < 500) return `Refused: ${error.message}`;
  return `It is not known whether this was done. It is safe to try again.\n${causeOf(error)}`;
}

/** @param {Question} question */
export function ask({ title, verb, fields = [], grave = false, order }) {
  const consequence = element("p", { id: "consequence" });
  const failure = element("p", { className: "failure", role: "alert", hidden: true });
  const no = element("button", { type: "button", autofocus: grave || fields.length === 0, onclick: () => dialog.close() }, "Cancel");
  const yes = element("button", { className: grave ? "yes down" : "yes ok" }, verb);
  const form = element("form", {}, element("h2", {}, title), ...fields, consequence, failure, element("footer", {}, no, yes));
  const dialog = element("dialog", { ariaLabel: title }, form);
  dialog.setAttribute("aria-describedby", consequence.id);
  // The key that opened it must not answer it too, whether it is held or pressed twice.
  let isUnread = true;
  form.addEventListener("input", () => (isUnread = false));
  dialog.onkeydown = (event) => !(event.key === "Enter" && (event.repeat || (isUnread && event.target instanceof HTMLInputElement)));
  // Nor must the second click of a double click, however slow.
  form.style.pointerEvents = "none";
  setTimeout(() => ([form.style.pointerEvents, isUnread] = ["", false]), DOUBLE_CLICK_MS);
  yes.onclick = (event) => event.detail < 2;
  dialog.onclose = () => dialog.remove();

  // The order is fixed when the answers change. So what is sent is what was shown, and a second try is the same change.
  /** @type {(() => Promise<string>) | undefined} */
  let send;
  function review() {
    failure.hidden = true;
    try {
      const [made, key] = [order(new FormData(form)), crypto.randomUUID()];
      send = () => made.run(key);
      Object.assign(consequence, { className: "", textContent: made.consequence });
    } catch (error) {
      send = undefined;
      Object.assign(consequence, { className: "degraded", textContent: causeOf(error) });
    }
    yes.ariaDisabled = String(!send);
  }
  form.oninput = review;
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (!send || form.ariaBusy === "true") return;
    [form.ariaBusy, failure.hidden, no.textContent] = ["true", true, "Close"];
    try {
      announce(await send());
      dialog.close();
    } catch (error) {
      Object.assign(failure, { hidden: false, textContent: explain(error) });
      if (!dialog.open) notify(title, explain(error));
    }
    [form.ariaBusy, no.textContent] = ["false", "Cancel"];
  };
  review();
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * Returns a button's handler for a question that has to look something up first.
 * @param {() => Question | Promise<Question>} prepare
 */
export const asking = (prepare) => async () => {
  try {
    const askedAt = location.hash;
    const question = await whileWaiting("Asking the control log…", prepare());
    if (location.hash === askedAt && !document.querySelector("dialog[open]")) ask(question);
  } catch (error) {
    const lacksQuorum = isRefusal(error, 503);
    notify(lacksQuorum ? "Nothing was changed. Changes need two sites, and what is on air stays as planned" : "Cannot do that now", error);
  }
};
