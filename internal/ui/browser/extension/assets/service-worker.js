// Chromium stops this worker after 30 idle seconds. So the client runs in an offscreen document,
// which has no such limit and needs no keep-alive. This worker only makes that document.
"use strict";
importScripts("toolbar.js");
chrome.runtime.onMessage.addListener(setMark);
chrome.runtime.onStartup.addListener(() => {}); // without a listener, the browser would not run this script when it starts

chrome.offscreen.hasDocument().then((has) => has || chrome.offscreen.createDocument({
  url: "background.html", reasons: ["WORKERS"], justification: "The client takes part in every round, from a worker.",
}));
