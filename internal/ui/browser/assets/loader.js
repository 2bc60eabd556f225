// Waits for a press of the button, starts the client in a worker, and then shows the page that both clients share.
//
// Any site can send a visitor here. So until the press, nothing may depend on whether this browser
// is a member: the script does not read the folder, take the lock or fetch the program.
// No site can open an extension's page, and its client runs anyway, so that page waits for no press.
"use strict";
(async () => {
  const loader = document.getElementById("loader");
  const extras = document.getElementById("extras").content.firstElementChild.cloneNode(true);
  const offer = document.getElementById("offer").content.firstElementChild.cloneNode(true);
  const $ = (id) => loader.querySelector("#" + id) ?? extras.querySelector("#" + id);
  const root = document.documentElement;
  const query = new URLSearchParams(location.search);
  // Browsers send the fragment to no server.
  const linked = location.hash.startsWith("#lanternwall") ? location.hash.slice(1) : "";
  const client = globalThis.lanternwallClient;
  const remember = (more, url) => history.replaceState({ ...history.state, ...more }, "", url);
  let invitation = linked || (history.state?.taken ?? ""), door = null;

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
    if (!loader.isConnected) document.body.replaceChildren(loader);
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
  $("again").onclick = () => location.reload();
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

  const pending = new Map();
  let ready = false;
  const send = client.connect((data) => {
    if (data.id) {
      pending.get(data.id)?.(data);
      pending.delete(data.id);
    } else if (data.news === "ready") {
      if (!ready) start("");
      ready = true;
    } else if (ready && client.inBackground) {
      location.reload();
    } else if (data.news === "loading") {
      if ($("progress").hidden) show("loading", "progress");
      $("progress").value = data.bytes;
    } else {
      show(data.news, { failed: "again", paused: "resume" }[data.news], data.detail);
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
  const restart = () => client.inBackground ? send({ target: "restart" }) : location.reload();
  $("resume").onclick = () => send({ target: "resume" });

  async function start(passphrase) {
    showWait(invitation ? "joining" : "starting");
    const { federation, newsroom, unguarded, light } = loader.dataset;
    const read = !query.has("light") && light !== "true";
    const request = { federation, newsroom, invitation, passphrase, read, unguarded: unguarded === "true" };
    const { problem, detail, again, unspent } = await command("start", request);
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
    } else if (problem === "empty") {
      if (!door) await findDoor(); // only now, or a door would learn when a member opens the extension's page
      if (client.inBackground) offerToJoin(door ? "atDoor" : "empty");
      else if (door) joinAtDoor();
      else show("empty");
    } else if (["used", "refused", "damaged", "foreign"].includes(problem)) {
      const word = invitation === history.state?.taken ? "doorFailed" : problem;
      remember({ taken: "" });
      (client.inBackground ? offerToJoin : show)(word);
    } else if (problem) {
      show(problem, again && "again", problem === "failed" && detail);
    } else {
      remember({ taken: "" }, location.pathname + location.search);
      if (!client.inBackground) navigator.storage.persist?.(); // or the browser may drop the folder when its disk is full
      $("unspent").hidden = !unspent || !linked;
      showPage()
        .then(() => (unspent || door || client.inBackground) && offerNewLink())
        .catch((error) => show("failed", "again", String(error)));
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
    else show({ 429: "doorLimit", 503: "doorEmpty" }[reply?.status] ?? "doorFailed", "again");
  }
  $("unlock").onsubmit = (event) => {
    event.preventDefault();
    start($("passphrase").value);
    $("unlock").reset();
  };

  async function showPage() {
    globalThis.lanternwall = {
      pause: client.inBackground && (() => send({ target: "pause" })),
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
    $("lock").inert = true;
    const { problem, detail } = await command("lock", { passphrase });
    if (problem === "short") $("short").hidden = $("lock").inert = false;
    else if (problem) show("failed", "again", detail);
    else restart();
  };
})();
