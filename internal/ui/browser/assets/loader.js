// Waits for a press of the button, starts the client in a worker, and then shows the page that both clients share.
//
// Any site can send a visitor here. So until the press, nothing may depend on whether this browser
// is a member: the script does not read the folder, take the lock or fetch the program.
"use strict";
(async () => {
  const loader = document.getElementById("loader");
  const extras = document.getElementById("extras").content.firstElementChild.cloneNode(true);
  const offer = document.getElementById("offer").content.firstElementChild.cloneNode(true);
  const $ = (id) => loader.querySelector("#" + id) ?? extras.querySelector("#" + id);
  const root = document.documentElement;
  const query = new URLSearchParams(location.search);
  // Browsers send the fragment to no server.
  const invitation = location.hash.startsWith("#lanternwall") ? location.hash.slice(1) : "";

  const words = globalThis.loaderWords;
  const wanted = [query.get("lang") ?? "", ...navigator.languages].map((tag) => tag.split("-")[0]);
  root.lang = wanted.find((language) => Object.hasOwn(words, language)) ?? "en";
  root.dir = root.lang === "ar" ? "rtl" : "ltr";
  function translate() {
    for (const part of [loader, extras, offer]) {
      for (const e of part.querySelectorAll("[data-word]")) e.textContent = words[root.lang][e.dataset.word];
    }
  }
  new MutationObserver(translate).observe(root, { attributeFilter: ["lang"] }); // page.js may change the language

  // show says one sentence, with the progress bar, the passphrase's form or a button.
  function show(word, control, detail) {
    if (!loader.isConnected) document.body.replaceChildren(loader);
    $("sentence").dataset.word = word;
    $("detail").textContent = detail ?? "";
    $("detail").hidden = !detail;
    for (const id of ["progress", "unlock", "begin", "discard", "again"]) $(id).hidden = id !== control;
    $("step").hidden = false;
    translate();
  }
  function showWait(word) {
    show(word, "progress");
    $("progress").removeAttribute("value");
  }
  $("again").onclick = () => location.reload();
  // Opening a link in this tab changes only the fragment.
  addEventListener("hashchange", () => location.hash.startsWith("#lanternwall") && location.reload());

  if (typeof WebAssembly !== "object") return show("noWasm");
  if (!navigator.locks || !navigator.storage?.getDirectory) return show("storage");

  // A press lasts through a reload, which no other site can cause. Another site can make a tab go back.
  const reloaded = performance.getEntriesByType("navigation")[0]?.type === "reload" || document.wasDiscarded;
  if (!reloaded || !history.state?.pressed) {
    history.replaceState(null, "");
    $("begin").dataset.word = invitation ? "join" : "start";
    show(invitation ? "invited" : "welcome", "begin");
    await new Promise((pressed) => ($("begin").onclick = pressed));
    history.replaceState({ pressed: true }, "");
  }
  show("loading", "progress");

  const worker = new Worker("worker.js");
  // A browser may keep a page that was left, frozen, for the back button. Its worker would keep the lock.
  addEventListener("pagehide", () => worker.terminate());
  addEventListener("pageshow", (event) => {
    if (!event.persisted) return;
    history.replaceState(null, "");
    location.reload();
  });
  const pending = new Map();
  let requests = 0;
  function callWorker(method, target, body) {
    return new Promise((answered) => {
      pending.set(++requests, answered);
      worker.postMessage({ id: requests, method, target, body: String(body ?? "") });
    });
  }
  const command = async (target, request) =>
    JSON.parse((await callWorker("POST", target, JSON.stringify(request))).reply);

  worker.onerror = (error) => show("failed", "again", error.message);
  worker.onmessage = ({ data }) => {
    if (data.id) {
      pending.get(data.id)(data);
      pending.delete(data.id);
    } else if (data.news === "loading") {
      if ($("progress").hidden) show("loading", "progress");
      $("progress").value = data.bytes;
    } else if (data.news === "ready") {
      start("");
    } else {
      show(data.news, data.news === "failed" && "again", data.detail);
    }
  };

  async function start(passphrase) {
    showWait(invitation ? "joining" : "starting");
    const { federation, newsroom, unguarded } = loader.dataset;
    const read = !query.has("light");
    const request = { federation, newsroom, invitation, passphrase, read, unguarded: unguarded === "true" };
    const { problem, detail, unspent } = await command("start", request);
    if (problem === "locked" || problem === "wrong") {
      show(problem, "unlock");
      $("passphrase").focus();
    } else if (problem === "queueDamaged") {
      show(problem, "discard");
      $("discard").onclick = async () => {
        showWait("starting");
        await command("discard", {}); // if that fails, so does the start
        start(passphrase);
      };
    } else if (problem) {
      show(problem, ["failed", "unreachable", "stalled", "version"].includes(problem) && "again", problem === "failed" && detail);
    } else {
      history.replaceState(history.state, "", location.pathname + location.search);
      navigator.storage.persist?.(); // or the browser may drop the folder when its disk is full
      $("unspent").hidden = !unspent;
      showPage()
        .then(() => unspent && offerNewLink())
        .catch((error) => show("failed", "again", String(error)));
    }
  }
  $("unlock").onsubmit = (event) => {
    event.preventDefault();
    start($("passphrase").value);
    $("unlock").reset();
  };

  async function showPage() {
    globalThis.lanternwall = {
      async fetch(target, { method = "GET", body } = {}) {
        const { status, reply } = await callWorker(method, String(target), body);
        return new Response(reply || null, { status });
      },
    };
    const page = new DOMParser().parseFromString(await (await fetch("page.html")).text(), "text/html");
    for (const e of page.querySelectorAll("noscript")) e.remove();
    document.body.replaceChildren(...page.body.childNodes);
    document.getElementById("side").append(extras);
    for (const { attributes } of page.scripts) {
      await new Promise((onload, onerror) => {
        const script = document.createElement("script");
        document.head.append(Object.assign(script, { src: attributes.src.value, onload, onerror }));
      });
    }
  }

  // A link alone never erases a key. The servers must have ended that key's membership, and its owner must agree.
  async function offerNewLink() {
    while (!(await command("status")).ended) await new Promise((later) => setTimeout(later, 1000));
    $("unspent").hidden = true;
    document.getElementById("trouble")?.after(offer);
    await new Promise((pressed) => (offer.querySelector("button").onclick = pressed));
    offer.inert = true;
    const { problem, detail } = await command("forget", {});
    if (problem) throw new Error(detail);
    history.replaceState(history.state, "", "#" + invitation);
    location.reload();
  }

  $("lock").onsubmit = async (event) => {
    event.preventDefault();
    const passphrase = $("new-passphrase").value;
    $("short").hidden = true;
    $("differ").hidden = passphrase === $("same-passphrase").value;
    if (!$("differ").hidden) return;
    $("lock").reset();
    $("lock").inert = true;
    const { problem, detail } = await command("lock", { passphrase });
    if (problem === "short") $("short").hidden = $("lock").inert = false;
    else if (problem) show("failed", "again", detail);
    else location.reload();
  };
})();
