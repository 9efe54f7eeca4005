// Keeps a page that has <main data-live> up to date. Every page works without this.
const EVERY_MS = 2000;

function isBeingFilledIn(main) {
  const fields = [...main.querySelectorAll("input, select")];
  const shownIn = (field) =>
    field.matches("input") ? field.defaultValue : (field.querySelector("[selected]") ?? field[0]).value;
  const hasTyped = (field) => field.value !== shownIn(field);
  return fields.includes(document.activeElement) || fields.some(hasTyped);
}

// Swaps in the fresh content, and leaves each box that can be scrolled where the reader had put it.
function replaceContent(main, fresh) {
  if (main.isEqualNode(fresh)) return;
  const scrolled = [...main.querySelectorAll("section[id]")].map((each) => [each.id, each.scrollLeft]);
  main.replaceWith(fresh);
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
        problem = response.type === "opaqueredirect" ? "signed-out" : "stale";
      }
    } catch {
      problem = "stale";
    }
    for (const id of ["stale", "signed-out"]) document.getElementById(id).hidden = id !== problem;
  }
  setTimeout(update, EVERY_MS);
}

setTimeout(update, EVERY_MS);
