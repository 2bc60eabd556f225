// Keeps the front page fresh. It is optional: the server renders everything,
// and this only swaps the newer rendering in, so posts are escaped in one place.
"use strict";

const notice = document.getElementById("fresh");
const live = () => document.getElementById("live");
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
let waiting = null; // a newer rendering that is not shown yet

// Nothing moves under someone who is reading further down, or copying a post.
function show() {
  if (!waiting) return;
  if (scrollY > 160 || !getSelection().isCollapsed || live().contains(document.activeElement)) {
    notice.hidden = waiting.dataset.next === live().dataset.next;
    return;
  }
  live().replaceWith(waiting);
  waiting = null;
  notice.hidden = true;
}

async function follow() {
  for (;;) {
    try {
      const next = (waiting ?? live()).dataset.next;
      const poll = await fetch(`/api/v1/rounds/${next}.bin?wait=25`, { method: "HEAD", cache: "no-store" });
      if (!poll.ok) await pause(2000 + 3000 * Math.random());
      const page = await fetch(location.pathname + location.search, { cache: "no-cache" });
      if (page.ok) {
        waiting = new DOMParser().parseFromString(await page.text(), "text/html").getElementById("live");
        show();
      }
    } catch {
      await pause(5000);
    }
    do await pause(500); while (document.hidden);
  }
}

addEventListener("scroll", show, { passive: true });
follow();
