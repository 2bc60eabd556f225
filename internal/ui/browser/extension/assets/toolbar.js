// All that the extension shows outside its page: a mark on its icon, and the page itself, once, when it is installed.
"use strict";
const marks = { running: "", paused: "II", attention: "!" };
globalThis.setMark = ({ mark }) => void (chrome.action ?? chrome.browserAction).setBadgeText({ text: marks[mark] });

chrome.runtime.onInstalled.addListener(({ reason }) => {
  if (reason === "install") chrome.tabs.create({ url: "index.html" });
});
