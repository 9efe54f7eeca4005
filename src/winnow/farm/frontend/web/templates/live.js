// Keeps a page that has <main data-live> up to date, and sends a bug's notes. Every page works without this.
const EVERY_MS = 2000;

function isBeingFilledIn(main) {
  const fields = [...main.querySelectorAll("input, select")];
  const shownIn = (field) =>
    field.matches("input") ? field.defaultValue : (field.querySelector("[selected]") ?? field[0]).value;
  const hasTyped = (field) => field.value !== shownIn(field);
  return fields.includes(document.activeElement) || fields.some(hasTyped);
}

// The links and buttons that do what this one does, whatever their words are by now.
function likeIn(main, control) {
  const isAlike = (each) => each.getAttribute("href") === control.getAttribute("href");
  return [...main.querySelectorAll(control.tagName)].filter(isAlike);
}

// Swaps in the fresh content. The keyboard's focus, and each box that can be scrolled, stay where
// the reader had put them.
function replaceContent(main, fresh) {
  if (main.isEqualNode(fresh)) return;
  const scrolled = [...main.querySelectorAll("section[id]")].map((each) => [each.id, each.scrollLeft]);
  const focused = document.activeElement;
  const place = likeIn(main, focused).indexOf(focused);
  main.replaceWith(fresh);
  if (place >= 0) likeIn(fresh, focused).slice(0, place + 1).pop()?.focus({ preventScroll: true });
  for (const [id, left] of scrolled) document.getElementById(id)?.scrollTo({ left });
}

async function update() {
  const main = document.querySelector("main[data-live]");
  if (!main) return;
  const isInUse = () => !getSelection().isCollapsed || isBeingFilledIn(main);
  if (!document.hidden && !isInUse()) {
    let problem = "";
    try {
      const response = await fetch(location.href, { redirect: "manual", signal: AbortSignal.timeout(8000) });
      if (response.ok) {
        const fresh = new DOMParser().parseFromString(await response.text(), "text/html");
        if (!isInUse()) {
          // Another tab may have signed in with another token, whose content this then is.
          document.querySelector("nav small").replaceWith(fresh.querySelector("nav small"));
          replaceContent(main, fresh.querySelector("main"));
        }
      } else {
        problem = response.status === 404 ? "not-yours" : "stale";
        if (response.type === "opaqueredirect") problem = "signed-out";
      }
    } catch {
      problem = "stale";
    }
    for (const id of ["stale", "not-yours", "signed-out"]) document.getElementById(id).hidden = id !== problem;
  }
  setTimeout(update, EVERY_MS);
}

// Sends a bug's notes without leaving its page, so that what was typed stays if they are refused.
async function saveNotes(event) {
  event.preventDefault();
  const form = event.target;
  const body = new URLSearchParams(new FormData(form, event.submitter));
  let problem = "The farm does not answer, so this may not have been saved. Try again.";
  try {
    const response = await fetch(form.getAttribute("action"), { method: "POST", body });
    if (response.redirected) return location.assign(response.url);
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    problem = page.querySelector("[role=alert]").textContent;
  } catch {}
  Object.assign(document.getElementById("unsaved"), { textContent: problem, hidden: false });
}

document.querySelector("#triage form")?.addEventListener("submit", saveNotes);
setTimeout(update, EVERY_MS);
