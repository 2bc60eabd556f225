// How the page reaches the client that background.js runs.
//
// The browser's own messages for extensions would wake the service worker whenever someone writes a post.
// A broadcast channel wakes nothing, and only this extension's pages can open it.
"use strict";
globalThis.lanternwallClient = {
  inBackground: true,

  connect(receive) {
    const channel = new BroadcastChannel("client");
    const greet = () => channel.postMessage({ target: "hello" });
    const greeting = setInterval(greet, 500); // the background page may not be there yet
    channel.onmessage = ({ data }) => {
      if (data.target) return; // another page's request
      if (data.news) clearInterval(greeting);
      receive(data);
    };
    greet();
    return (message) => channel.postMessage(message);
  },
};
document.documentElement.classList.toggle("popup", chrome.extension.getViews({ type: "popup" }).includes(window));
