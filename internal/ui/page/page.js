"use strict";
// Everything shown is set as textContent, never as markup, and nothing is stored
// in the browser. The rules for when a post may go are the client's, not this script's.

// In a browser's client, loader.js gives the page a frame, which is in the document only while the client runs.
const frame = globalThis.lanternwallFrame ?? document.body;
const $ = (selector, within = frame) => within.querySelector(selector);
const maxBytes = 160, levels = [100, 1000, 10000, 0], postsAtOnce = 100, keptPosts = 25000, idleLimit = 120000;

const inExtension = globalThis.lanternwallClient?.inBackground; // whose client outlasts the page

let state = null, stopped = false, sending = false, guardsOffered = false, error = "";
let mine = null; // the last state that had the posts, and when it came; null while they are put away
let draft = null; // what the client last made of the typed text
const chosen = { least: 0, wait: false }; // the guards that the owner last chose
let rounds = [], nextRound = 0, postsShown = postsAtOnce, searchWords = [];
let ordersOut = 0, orderedAt = 0; // how many orders await their replies, and the version of the first state to show the last

// In a browser's client, the worker answers. Otherwise the request goes to the program, over loopback.
async function callAPI(target, body) {
  if (stopped && body !== undefined) throw new Error("stopped"); // see keepInTouch
  const options = body === undefined ? { method: "GET" } : { method: "POST", body };
  const reply = await (globalThis.lanternwall?.fetch ?? fetch)(target, options);
  const answer = await reply.json();
  if (!reply.ok) throw answer;
  return answer;
}

// order posts, sends again or cancels.
async function order(target, body) {
  ordersOut++;
  try {
    orderedAt = (await callAPI(target, body)).version;
  } finally {
    ordersOut--;
  }
}

// In a browser the client ends with its tab, and what it has not saved is lost. The program and an extension run on.
function leavingLoses() {
  if (!state || stopped) return false;
  return ordersOut > 0 || state.browser && !inExtension && (state.version < orderedAt || mine?.posts.some((post) => post.unsaved));
}

// Words.

const languages = globalThis.lanternwallLanguages;
let language = [new URLSearchParams(location.search).get("lang"), ...navigator.languages, "en"]
  .map((tag) => languages.find((l) => l.code === tag?.split("-")[0])).find(Boolean);

const number = (n, options) => n.toLocaleString(language.code, options);
const when = (time) => new Date(time).toLocaleString(language.code, { dateStyle: "medium", timeStyle: "short" });
// With long rounds nobody stays connected, so some sentences have another form.
const sentence = (name) => state?.visit && language.words[`long.${name}`] || language.words[name];
const say = (name, ...values) => sentence(name).replace(/\{(\d)\}/g, (_, i) => values[i]);

// A screen reader speaks a status again whenever it is set.
function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function element(tag, className, textContent) {
  return Object.assign(document.createElement(tag), { className, textContent });
}

function translate() {
  Object.assign(document.documentElement, { lang: language.code, dir: language.dir });
  for (const e of frame.querySelectorAll("[data-say]")) setText(e, say(inExtension && e.dataset.extensionSay || e.dataset.say));
  $("#language").ariaLabel = say("language");
  $("#unchecked").hidden = language.checked;
  levels.forEach((n, i) => setText($("#least").options[i], n ? number(n) : say("ask.any")));
  show();
  showPosts();
  showRounds();
}

function chooseLanguage() {
  language = languages[$("#language").selectedIndex];
  const address = new URL(location);
  address.searchParams.set("lang", language.code);
  history.replaceState(history.state, "", address);
  translate();
}

function showNotices(box, sentences) {
  if (box.textContent !== sentences.join("")) box.replaceChildren(...sentences.map((text) => element("p", "", text)));
  box.hidden = sentences.length === 0;
}

// Writing, and asking before a post goes.

const size = (text) => new TextEncoder().encode(text).length;

async function fetchDraft() {
  const typed = $("#text").value, reply = await callAPI("draft", typed);
  if (typed === $("#text").value) draft = reply;
}

// A text that seems too long may fit without its hidden marks. Other typing does not wake the client.
function noteTyping() {
  draft = null;
  if (!$("#text").value) { // a lowered guard was for the draft that is gone
    guardsOffered = false;
    if (state) offerGuards();
  }
  showDraft();
  if (size($("#text").value) > maxBytes) fetchDraft().then(showDraft, () => {});
}

function showDraft() {
  const text = draft?.text ?? $("#text").value, bytes = size(text);
  setText($("#count"), say(bytes > maxBytes ? "write.long" : "write.room", number(bytes), number(maxBytes)));
  $("#count").className = bytes > maxBytes ? "bad small" : "muted small";
  $("#send").disabled = $("#yes").disabled = !state || stopped || sending || !text.trim() || bytes > maxBytes;
  setText($("#error"), error && say(error));
  $("#error").hidden = !error;
  const marks = [];
  if (draft?.removed) marks.push(say("ask.removed", number(draft.removed)));
  if (draft?.plain) marks.push(say("ask.plain"));
  if (draft?.kept) marks.push(say("ask.kept", number(draft.kept)));
  showNotices($("#marks"), marks.length > 0 ? [...marks, say("ask.marked")] : []);
}

function showQuestion(asking) {
  $("#compose").hidden = asking;
  $("#ask").hidden = !asking;
  setText($("#draft"), asking ? draft.text : "");
}

// This is for a new post. A guard that its owner has raised stays so, and one that was lowered comes back.
function offerGuards() {
  guardsOffered = true;
  $("#least").value = Math.max(state.least, chosen.least);
  $("#wait").checked = state.wait || chosen.wait;
}

async function askToConfirm(event) {
  event.preventDefault();
  error = await fetchDraft().then(() => draft?.text === "" ? "write.blank" : "", () => "write.failed");
  showDraft();
  if (!draft || error || $("#send").disabled) return;
  showQuestion(true);
  $("#question").focus();
}

function goBack() {
  showQuestion(false);
  $("#text").focus();
}

async function publish() {
  sending = true;
  showDraft();
  try {
    await order(`posts?crowd=${$("#least").value}&wait=${$("#wait").checked}`, draft.text);
    $("#text").value = error = "";
    draft = null;
    showQuestion(false);
    offerGuards();
    $("#mine").hidden = false;
    $("#mine h2").focus();
  } catch (refusal) {
    error = refusal?.full ? "write.full" : "write.failed";
    goBack();
  }
  sending = false;
  showDraft();
}

// The owner's posts. Each keeps its element, so that a button never moves from under a finger.

// One slip of a finger must not identify anyone, so this asks first.
function sendAgain(item) {
  if (confirm(say("mine.sure"))) order("again", item.dataset.id).catch(() => {});
}

// A post's text goes once it has ended, so its entry needs a name. A number or a time would say more than these random letters.
const nameOf = (post) => post.id.replace(/[\dAEIOU]/g, "").slice(0, 3);

// This names a whole round, and never the time left to it: whoever hurried back would stand out.
function sayWhen(post) {
  const begins = mine.deadline + (post.hold === "newcomer" ? mine.newcomer : 0);
  return say("visit.when", when(begins + 60000), when(begins + mine.period));
}

function sayStep(post, step, ended) {
  if (mine.visit && step === "released" && post.unsaved) return say("step.accepted");
  if (mine.deadline && ["queued", "retry", "released"].includes(step)) return `${say(`step.${step}`)} ${sayWhen(post)}`;
  if (post.entered) return say("visit.saved", when(mine.deadline));
  if (step === "cancelled" && post.copied) return say("step.cancelledhere");
  return say(ended && post.earlier ? `step.${step}earlier` : `step.${step}`);
}

function sayHold(post) {
  if (post.hold === "erasing" && post.earlier) return say("hold.erasingearlier");
  // The list may be old, so it names a time of day, and never a time left.
  const after = (ms, timeStyle) => new Date(mine.at.getTime() + ms).toLocaleTimeString(language.code, { timeStyle });
  const figures = { crowd: number(post.least), newcomer: after(mine.newcomer, "short"), found: after(mine.grace, "medium") };
  const said = say(`hold.${post.hold}`, figures[post.hold]);
  if (mine.deadline && ["crowd", "newcomer"].includes(post.hold)) return `${said} ${sayWhen(post)}`;
  return post.hold === "found" && post.earlier && mine.interrupted ? `${said} ${say("hold.interrupted")}` : said;
}

function showPosts() {
  const list = $("#mine ul"), posts = mine?.posts ?? [];
  for (const item of [...list.children]) {
    if (!posts.some((post) => post.id === item.dataset.id)) item.remove();
  }
  for (const post of posts) {
    let item = [...list.children].find((item) => item.dataset.id === post.id);
    if (!item) {
      list.prepend(item = $("#post").content.firstElementChild.cloneNode(true));
      item.dataset.id = post.id;
      $(".cancel", item).addEventListener("click", () => order("cancel", post.id).catch(() => {}));
      $(".again", item).addEventListener("click", () => sendAgain(item));
    }
    const step = post.steps.at(-1) ?? "accepted", ended = step === "published" || step === "cancelled";
    item.dataset.step = post.hold || step;
    setText($(".name", item), say(post.earlier ? "mine.earlier" : "mine.name", nameOf(post)));
    setText($(".post", item), post.text);
    $(".post", item).hidden = !post.text;
    if (post.late && !["accepted", "sent", "saved"].includes(step) && ["", "crowd", "newcomer", "offline"].includes(post.hold)) {
      setText($(".step", item), say("step.leaving"));
    } else {
      setText($(".step", item), post.hold ? sayHold(post) : sayStep(post, step, ended));
    }
    setText($(".cancel", item), say(post.late ? "mine.once" : "mine.cancel"));
    $(".cancel", item).hidden = stopped || !post.text || ["cancelling", "erasing", "late"].includes(post.hold);
    item.classList.toggle("kept", post.kept);
    setText($(".again", item), say("mine.again"));
    $(".again", item).hidden = stopped || !post.kept;
  }
  $("#mine").hidden = posts.length === 0;
  $("#stale").hidden = !posts.some((post) => post.text);
  setText($("#as-of"), $("#stale").hidden ? "" : say("mine.asof", mine.at.toLocaleTimeString(language.code)));
  $("#look").hidden = stopped;
}

// A server could time the drawing of a post's news. So the posts come only on their owner's action (see package view),
// and then until what that owner ordered is saved.
const isSaving = () => mine?.posts.some((post) => post.unsaved || post.hold === "erasing");
const look = () => state && callAPI("look", "").catch(() => {});

// Old news must not stay on a screen that nobody is at: it may have the text of a post that is out.
let idleTimer = 0, isIdle = false;
function putAway() {
  [mine, isIdle] = [null, true];
  showPosts();
}
function putAwayLater() {
  clearTimeout(idleTimer);
  [idleTimer, isIdle] = [setTimeout(putAway, idleLimit), false];
}
// An owner who stays gets news too, since the client soon forgets a post that is out.
// A press waits for its click, or the new list would move the button from under it.
function noteOwner(event) {
  if (event.type === "pointermove" && event.buttons || event.type === "focusin" && !event.target.matches?.(":focus-visible")) return;
  if (isIdle || mine && Date.now() - mine.at > idleLimit) look();
  putAwayLater();
}

// The bulletin. It is searched here, so no server learns the search terms.

async function search() {
  const typed = $("#search").value, folded = await callAPI("fold", typed);
  if (typed !== $("#search").value) return;
  [searchWords, postsShown] = [folded.split(/\s+/).filter(Boolean), postsAtOnce];
  showRounds();
}

function showRounds() {
  const sections = [];
  let found = 0;
  for (const round of rounds.toReversed()) {
    const posts = round.posts.filter((_, i) => searchWords.every((word) => round.folded[i].includes(word)));
    if (posts.length > 0 && found < postsShown) sections.push(showRound(round, posts.slice(0, postsShown - found)));
    if (round.missed && found < postsShown) {
      sections.push(element("p", "card notice", say("read.gap", round.number - round.missed + 1, round.number)));
    }
    found += posts.length;
  }
  $("#rounds").replaceChildren(...sections);
  $("#more").hidden = found <= postsShown;
  setText($("#found"), searchWords.length > 0 ? say("read.found", number(found)) : found === 0 ? say("read.none") : "");
}

function showRound(round, posts) {
  const section = element("section", "", "");
  section.append(element("h3", "", `${say("round", round.number)} · ${when(round.closed)}`));
  const list = section.appendChild(element("ul", "posts", ""));
  for (const text of posts) {
    const paragraph = text ? element("p", "post", text) : element("p", "muted", say("read.withheld"));
    list.appendChild(element("li", "", "")).append(Object.assign(paragraph, { dir: "auto" }));
  }
  return section;
}

async function fetchRounds() {
  const before = nextRound;
  for (let more; (more = await callAPI(`rounds?from=${nextRound}`)).length > 0; nextRound = more.at(-1).number + 1) {
    if (more[0].oldest) rounds = [];
    rounds.push(...more);
  }
  for (let all = rounds.reduce((sum, round) => sum + round.posts.length, 0); all > keptPosts && rounds.length > 1;) {
    all -= rounds.shift().posts.length;
  }
  if (nextRound !== before) showRounds();
}

// How the client is doing. Nothing here ever says that its owner is safe.

function showCountdown() {
  if (state.visit) {
    const [unit, length] = state.period < 36e5 ? ["minute", 6e4] : ["hour", 36e5];
    return setText($("#countdown"), number(state.period / length, { style: "unit", unit, maximumFractionDigits: 1 }));
  }
  const seconds = Math.max(Math.floor(state.cutOffIn / 1000), 0);
  setText($("#countdown"), state.cutOffIn && !stopped ? number(seconds, { style: "unit", unit: "second" }) : "–");
}

function show() {
  showDraft();
  let condition = state?.condition ?? "connecting";
  if (condition === "connected" && state.proxied) condition = "proxied";
  if (stopped) condition = "stopped";
  // A trouble's sentence is too long for the header, and would move the form.
  const trouble = !stopped && state?.well === false;
  setText($("#condition"), say(trouble ? "is.trouble" : `is.${condition}`));
  setText($("#trouble"), trouble ? say(`is.${condition}`) : "");
  $("#trouble").hidden = !trouble;
  $("#condition").className = stopped || trouble ? "bad small" : "muted small";
  $("main").hidden = !state && !stopped;
  if (!state) return;

  const visit = state.visit ? [say(`visit.${state.deadline ? state.visit : "entering"}`)] : [];
  if (state.deadline) visit.push(say("visit.next", when(state.deadline + 60000), when(state.deadline + state.period)));
  showNotices($("#visit"), visit);

  const warnings = [];
  if (state.crowd !== null && state.crowd < levels[0]) warnings.push(say("warn.crowd", number(state.crowd)));
  if (state.copied) warnings.push(say("warn.copied"));
  if (state.newcomer && state.wait) warnings.push(say("warn.new"));
  showNotices($("#warnings"), warnings);
  $("#waiting").hidden = !state.newcomer;
  setText($("#name"), state.name);
  setText($("#crowd"), state.crowd === null ? "–" : number(state.crowd));
  setText($("#data"), state.perDay ? number(Math.ceil(state.perDay / 1e6), { style: "unit", unit: "megabyte" }) : "–");
  setText($("#used"), number(state.used / 1e6, { style: "unit", unit: "megabyte", maximumFractionDigits: state.used < 1e6 ? 2 : 0 }));
  $("#browser").hidden = $("#host").hidden = !state.browser;
  $("#bulletin").hidden = !state.reads;
  $("#search").disabled = stopped;
  $("#unread").hidden = state.reads;
  showCountdown();
}

async function pollState() {
  for (let fetched = -1, filled = 0; ;) {
    const wasLong = Boolean(state?.visit);
    const { posts, ...figures } = await callAPI(`${isSaving() ? "state" : "tick"}?since=${stopped ? 0 : state?.version ?? 0}`);
    // While no server is connected, every tick has the posts. Only a new version says that their owner is there.
    if (figures.version !== state?.version || isSaving()) putAwayLater();
    [state, stopped] = [figures, false];
    if (posts && !isIdle) {
      mine = { ...figures, posts, at: new Date() };
      showPosts();
    }
    if (!guardsOffered) offerGuards();
    if (Boolean(state.visit) === wasLong) show();
    else translate();
    if (state.filled !== filled) [filled, fetched, nextRound, rounds.length] = [state.filled, -1, 0, 0];
    if (state.reads && state.next !== fetched) {
      fetched = state.next;
      await fetchRounds();
    }
  }
}

// A request also fails when the machine sleeps, while the program runs on. But once the program has
// gone, anyone may take its port. So this tab says nothing more until the listener proves itself.
async function keepInTouch() {
  for (;;) {
    await pollState().catch(() => {});
    stopped = true;
    show();
    showPosts();
    do await new Promise((done) => setTimeout(done, 2000));
    while (!await listenerKnowsSecret().catch(() => false));
  }
}

// This is for one run of a browser's client. What its owner has typed and chosen stays for the next.
async function followRun() {
  try {
    await pollState();
  } finally {
    [state, mine, orderedAt, rounds, nextRound] = [null, null, 0, [], 0];
    translate();
  }
}

function forgetDraft() {
  $("#text").value = "";
  showQuestion(false);
  noteTyping();
}

// This checks what the function proof in handler.go makes.
async function listenerKnowsSecret() {
  const bytes = (text) => new TextEncoder().encode(text), challenge = crypto.randomUUID();
  const reply = await fetch(`/proof?${challenge}`, { referrerPolicy: "no-referrer" }); // a referrer would have the secret
  const key = await crypto.subtle.importKey("raw", bytes(location.pathname.split("/")[1]),
    { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const mac = await crypto.subtle.sign("HMAC", key, bytes(`lanternwall/v1 page proof\0${location.host}\0${challenge}`));
  return await reply.text() === Array.from(new Uint8Array(mac), (b) => b.toString(16).padStart(2, "0")).join("");
}

$("#language").append(...languages.map((l) =>
  Object.assign(new Option(l.name, l.code, false, l === language), { lang: l.code })));
$("#least").append(...levels.map((n) => new Option("", n)));
$("#language").addEventListener("change", chooseLanguage);
$("#text").addEventListener("input", noteTyping);
$("#compose").addEventListener("submit", askToConfirm);
$("#least").addEventListener("change", () => (chosen.least = Number($("#least").value)));
$("#wait").addEventListener("change", () => (chosen.wait = $("#wait").checked));
$("#yes").addEventListener("click", publish);
$("#no").addEventListener("click", goBack);
$("#search").addEventListener("input", () => search().catch(() => {}));
$("#more").addEventListener("click", () => { postsShown += postsAtOnce; showRounds(); });
$("#look").addEventListener("click", look);
document.addEventListener("visibilitychange", () => document.hidden || look());
for (const input of ["pointermove", "click", "keydown", "focusin"]) addEventListener(input, noteOwner);
$("#pausing").hidden = !inExtension;
$("#pause").addEventListener("click", () => lanternwall.pause());
addEventListener("beforeunload", (event) => leavingLoses() && event.preventDefault());
translate();
if (globalThis.lanternwallFrame) globalThis.lanternwallPage = { followRun, forgetDraft };
else keepInTouch();
