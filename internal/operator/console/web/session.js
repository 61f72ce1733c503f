// Signing in and out.
import { forgetSession, signIn, signOut } from "./api.js";
import { ask, textField } from "./dialog.js";
import { byID } from "./dom.js";
import { causeOf, notify } from "./notice.js";

const MAX_CREDENTIAL_BYTES = 16_384;

const button = byID("session");

/** @type {import("./api.js").User | undefined} */
let user;
/** @type {HTMLDialogElement | undefined} the one that opened when the console last turned the page away */
let prompt;

/** The server decides what a user may do. This only greys the buttons out. */
export const mayAct = () => user !== undefined && user.role !== "reader";

function askToSignIn() {
  return ask({
    title: "Sign in",
    verb: "Sign in",
    fields: [textField("Your credential", { type: "file", name: "credential", accept: ".pem" })],
    order(answers) {
      const file = /** @type {File} */ (answers.get("credential"));
      if (file.size === 0 || file.size > MAX_CREDENTIAL_BYTES) throw new Error("Choose your own NAME.pem. An admin makes it with “lockstep certs user”.");
      return {
        consequence: "The console keeps it in memory until you sign out, and makes your changes with it.",
        run: () => signIn(file).then(() => "You are signed in."),
      };
    },
  });
}

button.onclick = () => (user?.signed_in ? signOut().finally(() => location.reload()) : askToSignIn());

/** @param {import("./api.js").User | undefined} who */
function show(who) {
  user = who;
  const isNamed = who?.signed_in || mayAct();
  byID("user").textContent = isNamed ? `${who?.name} · ${who?.role}` : "";
  Object.assign(button, { hidden: false, textContent: who?.signed_in ? "Sign out" : "Sign in" });
  for (const control of document.querySelectorAll("button.acts")) control.toggleAttribute("disabled", !mayAct());
}

/** @param {import("./api.js").User} who */
export function showUser(who) {
  prompt?.close(); // another tab may have signed in
  prompt = undefined;
  show(who);
}

/** @param {unknown} refusal */
export function showSignedOut(refusal) {
  const hadSession = forgetSession();
  if (hadSession) notify("You are signed out", refusal); // an open console goes on as its guest, and the next report replaces the summary
  if (prompt) return;
  show(undefined);
  Object.assign(byID("summary"), { className: "", textContent: hadSession ? `Signed out: ${causeOf(refusal)}.` : "Sign in to see the cluster." });
  document.querySelector("dialog")?.close();
  prompt = askToSignIn();
}
