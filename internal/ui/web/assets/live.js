// Keeps the front page fresh. It is optional: the server renders everything,
// and this only swaps the newer rendering in, so posts are escaped in one place.
"use strict";

const notice = document.getElementById("fresh");
const live = () => document.getElementById("live");
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const patience = 40000; // well over the long poll
let pending = null; // a newer rendering that is not shown yet

// Nothing moves under someone who is reading further down, or copying a post.
function show() {
  if (!pending) return;
  if (scrollY > 160 || !getSelection().isCollapsed || live().contains(document.activeElement)) {
    notice.hidden = pending.dataset.next === live().dataset.next;
    return;
  }
  live().replaceWith(pending);
  pending = null;
  notice.hidden = true;
}

// The heading calls the rounds the newest only while the server does.
function vouch(sure) {
  for (const rendering of [live(), pending]) {
    const { newest, behind } = rendering?.dataset ?? {};
    if (newest) rendering.querySelector("h1").textContent = sure ? newest : behind;
  }
}

// A browser has six connections to a site, so only the window that gets the lock holds one open.
// The others just pause, as do all where there are no locks.
async function awaitRound(next) {
  let poll = null;
  const ask = () => fetch(`/api/v1/rounds/${next}.bin?wait=25`, {
    method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(patience),
  });
  await navigator.locks?.request("poll", { ifAvailable: true }, (lock) => (poll = lock && ask())).catch(() => {});
  if (!(await poll)?.ok) await sleep((poll ? 2000 : 6000) + 3000 * Math.random());
}

async function follow() {
  for (;;) {
    const silence = setTimeout(vouch, patience, false); // a slow page is not given up
    try {
      await awaitRound((pending ?? live()).dataset.next);
      const page = await fetch(location.pathname + location.search, { cache: "no-cache" });
      const fresh = page.ok && new DOMParser().parseFromString(await page.text(), "text/html").getElementById("live");
      pending = fresh || pending;
      vouch(fresh?.dataset.newest); // only for a whole page, and not one that a proxy has made up
      show();
    } catch {
      vouch(false);
      await sleep(5000);
    }
    clearTimeout(silence);
    do await sleep(500); while (document.hidden);
  }
}

addEventListener("scroll", show, { passive: true });
follow();
