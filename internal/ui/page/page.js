"use strict";
// Everything shown is set as textContent, never as markup, and nothing is stored
// in the browser.

const $ = (selector, within = document) => within.querySelector(selector);
const sentence = (s) => s.charAt(0).toUpperCase() + s.slice(1);
const maxBytes = 160, keptRounds = 20;
const stepsDone = { accepted: 0, queued: 1, sent: 1, retry: 1, saved: 2, published: 3 };

// The client forgets a text once it is published; this tab keeps it until closed.
const texts = new Map();
let leaves = 0, newest = 0, unseen = 0, stopped = false, sending = false;

function element(tag, className, text) {
  return Object.assign(document.createElement(tag), { className, textContent: text });
}

function count() {
  const bytes = new TextEncoder().encode($("#text").value).length;
  $("#count").textContent = `${bytes} of ${maxBytes} bytes`;
  $("#count").className = bytes > maxBytes ? "bad small" : "muted small";
  $("#send").disabled = stopped || sending || bytes === 0 || bytes > maxBytes;
}

async function send(event) {
  event.preventDefault();
  sending = true;
  count();
  let error = "";
  try {
    const reply = await fetch("posts", { method: "POST", body: $("#text").value });
    if (reply.ok) $("#text").value = "";
    else error = await reply.text();
  } catch {
    error = "the client does not answer: check that it is still running";
  }
  $("#error").textContent = sentence(error);
  $("#error").hidden = !error;
  sending = false;
  count();
}

function showPost(post) {
  const item = $("#post").content.cloneNode(true);
  if (post.text) texts.set(post.id, post.text);
  $(".post", item).textContent = texts.get(post.id) ?? "The text is no longer kept.";
  $(".post", item).classList.toggle("muted", !texts.has(post.id));
  item.querySelectorAll(".way li").forEach((step, i) => step.classList.toggle("done", i < stepsDone[post.stage]));
  $(".step", item).textContent = sentence(post.steps.at(-1));
  return item;
}

function showRound(round) {
  const section = element("section", "", "");
  section.append(element("h3", "", `Round ${round.number} · ${new Date(round.closed).toLocaleTimeString()}`));
  if (round.why) section.append(element("p", "muted small", `Aborted: ${round.why}.`));
  const list = section.appendChild(element("ul", "posts", ""));
  for (const text of round.posts) {
    list.appendChild(element("li", "", "")).append(Object.assign(element("p", "post", text), { dir: "auto" }));
  }
  return section;
}

// New rounds are added above the old, so that a reader keeps their place.
async function showRounds() {
  for (const round of await (await fetch(`rounds?from=${unseen}`)).json()) {
    $("#rounds").prepend(showRound(round));
    $("#rounds").children[keptRounds]?.remove();
    $("#none").hidden = true;
    unseen = round.number + 1;
  }
}

function showCondition(text, well) {
  $("#condition").textContent = sentence(text);
  $("#condition").className = well ? "good small" : "bad small";
}

function showCountdown() {
  const seconds = Math.ceil((leaves - performance.now()) / 1000);
  $("#countdown").textContent = !leaves ? "–" : seconds > 0 ? `${seconds} s` : "now";
}

async function show(state) {
  $("#name").textContent = state.name;
  showCondition(state.condition + (state.well && state.proxied ? ", by proxy" : ""), state.well);
  $("#crowd").textContent = state.newest ? state.crowd.toLocaleString() : "–";
  $("#bulletin").hidden = !state.reads;
  $("#unread").hidden = state.reads;
  const megabytes = state.perDay / 1e6;
  $("#data").textContent = !megabytes ? "–" : megabytes < 1000 ? `${Math.round(megabytes)} MB` : `${(megabytes / 1000).toFixed(1)} GB`;
  leaves = state.leavesIn && performance.now() + state.leavesIn;
  showCountdown();
  $("#mine").hidden = state.posts.length === 0;
  $("#mine ul").replaceChildren(...state.posts.toReversed().map(showPost));
  if (state.reads && state.newest !== newest) {
    newest = state.newest;
    await showRounds();
  }
}

async function follow() {
  const reader = (await fetch("state")).body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = "", chunk; !(chunk = await reader.read()).done;) {
    const lines = (rest + chunk.value).split("\n");
    rest = lines.pop();
    for (const line of lines) await show(JSON.parse(line));
  }
}

// Once the client has gone, anyone may take its port, so this tab never speaks again.
function stop() {
  stopped = true;
  leaves = 0;
  showCondition("the client has stopped: start it again, and open the new address that it prints", false);
  count();
}

$("#text").addEventListener("input", count);
$("#compose").addEventListener("submit", send);
setInterval(showCountdown, 250);
follow().then(stop, stop);
