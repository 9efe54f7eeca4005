// Keeps a page that has <main data-live> up to date. Every page works without this.
const EVERY_MS = 2000;

function isBeingFilledIn(main) {
  const fields = [...main.querySelectorAll("input, select")];
  const hasTyped = (field) => field.matches("input") && field.value !== field.defaultValue;
  return fields.includes(document.activeElement) || fields.some(hasTyped);
}

async function update() {
  const main = document.querySelector("main[data-live]");
  if (!main) return;
  const isBeingRead = !getSelection().isCollapsed || isBeingFilledIn(main);
  if (!document.hidden && !isBeingRead) {
    try {
      const response = await fetch(location.href, { redirect: "error", signal: AbortSignal.timeout(8000) });
      if (!response.ok) throw new Error(response.statusText);
      const fresh = new DOMParser().parseFromString(await response.text(), "text/html");
      main.replaceWith(fresh.querySelector("main"));
      document.getElementById("stale").hidden = true;
    } catch {
      document.getElementById("stale").hidden = false;
    }
  }
  setTimeout(update, EVERY_MS);
}

setTimeout(update, EVERY_MS);
