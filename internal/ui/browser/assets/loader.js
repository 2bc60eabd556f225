// Waits for a press of the button, loads the page that both clients share, and only then starts the client in a worker.
// The client runs only while that page is shown, since nowhere else can its owner cancel a post.
//
// Any site can send a visitor here. So until the press, nothing may depend on whether this browser
// is a member: the script does not read the folder, take the lock or fetch the program.
// No site can open an extension's page, and its client runs anyway, so that page waits for no press.
"use strict";
(async () => {
  const loader = document.getElementById("loader");
  const extras = document.getElementById("extras").content.firstElementChild.cloneNode(true);
  const offer = document.getElementById("offer").content.firstElementChild.cloneNode(true);
  const frame = globalThis.lanternwallFrame = document.createElement("div");
  const pending = new Map(); // the requests that await their replies
  const stoppedReply = { status: 503, reply: `{"problem":"failed"}` };
  const $ = (id) => loader.querySelector("#" + id) ?? extras.querySelector("#" + id);
  const root = document.documentElement;
  const query = new URLSearchParams(location.search);
  // Browsers send the fragment to no server.
  const linked = location.hash.startsWith("#lanternwall") ? location.hash.slice(1) : "";
  const client = globalThis.lanternwallClient;
  const remember = (more, url) => history.replaceState({ ...history.state, ...more }, "", url);
  let invitation = linked || (history.state?.taken ?? ""), door = null, page = null;

  const words = globalThis.loaderWords;
  const wanted = [query.get("lang") ?? "", ...navigator.languages].map((tag) => tag.split("-")[0]);
  root.lang = wanted.find((language) => Object.hasOwn(words, language)) ?? "en";
  root.dir = root.lang === "ar" ? "rtl" : "ltr";
  function translate() {
    for (const part of [loader, extras, offer]) {
      for (const e of part.querySelectorAll("[data-word]")) {
        const own = words[root.lang], name = e.dataset.word;
        const sentence = client.inBackground && own[name + "Extension"] || own[name];
        e.textContent = sentence.replace("{0}", door?.limit.toLocaleString(root.lang));
      }
    }
  }
  new MutationObserver(translate).observe(root, { attributeFilter: ["lang"] }); // page.js may change the language

  // show says one sentence, with the progress bar, the passphrase's form or a button.
  function show(word, control, detail) {
    if (frame.isConnected) {
      frame.replaceWith(loader);
      for (const answered of pending.values()) answered(stoppedReply);
      pending.clear();
    }
    $("sentence").dataset.word = word;
    $("detail").textContent = detail ?? "";
    $("detail").hidden = !detail;
    for (const id of ["progress", "unlock", "begin", "resume", "discard", "again", "paste"]) $(id).hidden = id !== control;
    $("step").hidden = false;
    $("open-door").hidden = !door;
    translate();
  }
  function showWait(word) {
    show(word, "progress");
    $("progress").removeAttribute("value");
  }
  // A reload would forget what the owner has chosen on the page, and would not start an extension's client.
  $("again").onclick = () => page && (globalThis.lanternwall || client.inBackground) ? restart() : location.reload();
  // Opening a link in this tab changes only the fragment.
  addEventListener("hashchange", () => location.hash.startsWith("#lanternwall") && location.reload());

  if (typeof WebAssembly !== "object") return show("noWasm");
  if (!navigator.locks || !navigator.storage?.getDirectory) return show("storage");

  const askDoor = (path, method) => fetch(loader.dataset.door + path, { method, signal: AbortSignal.timeout(30000) });
  async function findDoor() {
    const limit = await askDoor("door.json", "GET").then((reply) => reply.json()).then((about) => about.daily_limit).catch(() => {});
    door = Number.isInteger(limit) ? { limit } : door;
  }

  // A press lasts through a reload, which no other site can cause. Another site can make a tab go back.
  const reloaded = performance.getEntriesByType("navigation")[0]?.type === "reload" || document.wasDiscarded;
  if (!client.inBackground && !(reloaded && history.state?.pressed)) {
    remember({ pressed: false });
    $("about").hidden = false;
    translate();
    await findDoor();
    $("begin").dataset.word = linked || door ? "join" : "start";
    show(linked ? "invited" : door ? "atDoor" : "welcome", "begin");
    await new Promise((pressed) => ($("begin").onclick = pressed));
    remember({ pressed: true });
  }
  if (client.inBackground) showWait("starting");
  else show("loading", "progress");

  try {
    page = await loadPage();
  } catch (error) {
    return show("failed", "again", String(error));
  }

  let ready = false;
  const send = client.connect((data) => {
    if (data.id) {
      pending.get(data.id)?.(data);
      pending.delete(data.id);
    } else if (data.news === "ready") {
      if (!ready) start("");
      ready = true;
    } else if (data.news === "running") {
      if (frame.isConnected || !$("progress").hidden) return;
      invitation = "";
      $("unlock").reset();
      start("");
    } else if (data.news === "loading") {
      if ($("progress").hidden) show("loading", "progress");
      $("progress").value = data.bytes;
    } else {
      ready = false;
      show(data.news, { failed: "again", cleared: "again", paused: "resume" }[data.news], data.detail);
    }
  });
  function callWorker(method, target, body) {
    return new Promise((answered) => {
      const id = crypto.randomUUID(); // an extension's pages hear each other's replies
      pending.set(id, answered);
      send({ id, method, target, body: String(body ?? "") });
    });
  }
  const command = async (target, request) =>
    JSON.parse((await callWorker("POST", target, JSON.stringify(request))).reply);
  function restart() {
    showWait("starting");
    ready = false;
    send({ target: "restart" });
  }
  // A tab that cannot start its client must leave the lock to one that can.
  function giveUp(word, control, detail) {
    if (!client.inBackground) send({ target: "end" });
    show(word, control, detail);
  }
  $("resume").onclick = () => send({ target: "resume" });

  async function start(passphrase) {
    showWait(invitation ? "joining" : "starting");
    const { federation, newsroom, unguarded, light } = loader.dataset;
    const read = !query.has("light") && light !== "true";
    const request = { federation, newsroom, invitation, passphrase, read, unguarded: unguarded === "true" };
    const { problem, detail, again, unspent } = await command("start", request);
    if (problem === "locked" || problem === "wrong") {
      page.forgetDraft();
      show(problem, "unlock");
      $("passphrase").focus();
    } else if (problem === "queueDamaged" || problem === "changesDamaged") {
      show(problem, "discard");
      $("discard").onclick = async () => {
        showWait("starting");
        await command("discard", {}); // if that fails, so does the start
        start(passphrase);
      };
    } else if (problem === "empty") {
      if (!door) await findDoor(); // only now, or a door would learn when a member opens the extension's page
      if (client.inBackground) offerToJoin(door ? "atDoor" : "empty");
      else if (door) joinAtDoor();
      else giveUp("empty");
    } else if (["used", "refused", "damaged", "foreign"].includes(problem)) {
      const word = invitation === history.state?.taken ? "doorFailed" : problem;
      remember({ taken: "" });
      (client.inBackground ? offerToJoin : giveUp)(word);
    } else if (problem) {
      giveUp(problem, again && "again", problem === "failed" && detail);
    } else {
      remember({ taken: "" }, location.pathname + location.search);
      if (!client.inBackground) navigator.storage.persist?.(); // or the browser may drop the folder when its disk is full
      $("unspent").hidden = !unspent || !linked;
      invitation = "";
      showPage();
      if (unspent || door || client.inBackground) offerNewLink();
    }
  }

  function offerToJoin(word) {
    show(word, "paste");
    $("about").hidden = false;
    $("begin").hidden = !door;
    $("begin").onclick = joinAtDoor;
  }
  $("paste").onsubmit = (event) => {
    event.preventDefault();
    invitation = $("link").value;
    start("");
  };

  // A door gives each invitation only once. So only a browser with no key asks, and it keeps the answer until it has joined.
  async function joinAtDoor() {
    showWait("joining");
    const reply = await askDoor("invitation", "POST").catch(() => {});
    invitation = reply?.ok ? await reply.text().catch(() => "") : "";
    remember({ taken: invitation });
    if (invitation) start("");
    else giveUp({ 429: "doorLimit", 503: "doorEmpty" }[reply?.status] ?? "doorFailed", "again");
  }
  $("unlock").onsubmit = (event) => {
    event.preventDefault();
    start($("passphrase").value);
    $("unlock").reset();
  };

  async function loadPage() {
    const reply = await fetch("page.html");
    if (!reply.ok) throw new Error("page.html: status " + reply.status);
    const { body, scripts } = new DOMParser().parseFromString(await reply.text(), "text/html");
    for (const e of body.querySelectorAll("noscript")) e.remove();
    frame.append(...body.childNodes);
    frame.querySelector("#side").append(extras);
    for (const { attributes: { src: { value: src } } } of scripts) {
      await new Promise((onload, failed) => {
        const onerror = () => failed(new Error(src + " did not load"));
        document.head.append(Object.assign(document.createElement("script"), { src, onload, onerror }));
      });
    }
    if (!globalThis.lanternwallPage) throw new Error("the page's scripts did not run");
    return globalThis.lanternwallPage;
  }

  function showPage() {
    globalThis.lanternwall = {
      pause() {
        showWait("starting");
        send({ target: "pause" });
      },
      async fetch(target, { method = "GET", body } = {}) {
        const { status, reply } = frame.isConnected ? await callWorker(method, String(target), body) : stoppedReply;
        return new Response(reply || null, { status });
      },
    };
    offer.remove();
    loader.replaceWith(frame);
    page.followRun().catch((error) => {
      if (!frame.isConnected) return;
      if (error instanceof Error) send({ target: "end", body: String(error) }); // or else another page has stopped the client
      show("failed", "again", error.message);
    });
  }

  // A link alone never erases a key. The servers must have ended that key's membership, and its owner must agree.
  async function offerNewLink() {
    while (frame.isConnected && !(await command("status")).ended) await new Promise((later) => setTimeout(later, 1000));
    if (!frame.isConnected) return;
    $("unspent").hidden = true;
    frame.querySelector("#trouble").after(offer);
    await new Promise((pressed) => (offer.querySelector("button").onclick = pressed));
    showWait("starting");
    const { problem, detail } = await command("forget", {});
    if (problem) return giveUp("failed", "again", detail);
    invitation = linked;
    if (linked) remember({}, "#" + linked);
    restart();
  }

  $("lock").onsubmit = async (event) => {
    event.preventDefault();
    const passphrase = $("new-passphrase").value;
    $("short").hidden = true;
    $("differ").hidden = passphrase === $("same-passphrase").value;
    if (!$("differ").hidden) return;
    $("lock").reset();
    const refused = (await command("check", { passphrase })).problem;
    $("short").hidden = refused !== "short";
    if (refused) return;
    showWait("starting"); // a stopped client could take no Cancel
    $("lock").parentElement.open = false;
    const { problem, detail } = await command("lock", { passphrase });
    if (problem) giveUp("failed", "again", detail);
    else restart();
  };
})();
