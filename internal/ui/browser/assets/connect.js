// How the page reaches its client: here, in a worker of the tab's own. The extension has another file of this name.
"use strict";
globalThis.lanternwallClient = {
  inBackground: false,

  // connect starts the client, and returns the function that sends it a message.
  connect(receive) {
    let worker;
    function end() {
      worker.onmessage = worker.onerror = null;
      worker.terminate();
    }
    function hear(data) {
      if (data.news === "failed" || data.news === "cleared") end();
      receive(data);
    }
    function launch() {
      worker = new Worker("worker.js");
      worker.onmessage = ({ data }) => hear(data);
      worker.onerror = (error) => hear({ news: "failed", detail: error.message });
    }
    launch();
    // A browser may keep a page that was left, frozen, for the back button. Its worker would keep the lock.
    addEventListener("pagehide", end);
    addEventListener("pageshow", (event) => {
      if (!event.persisted) return;
      history.replaceState({ ...history.state, pressed: false }, "");
      location.reload();
    });
    const orders = { end, restart: () => (end(), launch()) };
    return (message) => orders[message.target] ? orders[message.target]() : worker.postMessage(message);
  },
};
