// How the page reaches its client: here, in a worker of the tab's own. The extension has another file of this name.
"use strict";
globalThis.lanternwallClient = {
  inBackground: false,

  // connect starts the client, and returns the function that sends it a message.
  connect(receive) {
    const worker = new Worker("worker.js");
    worker.onmessage = ({ data }) => receive(data);
    worker.onerror = (error) => receive({ news: "failed", detail: error.message });
    // A browser may keep a page that was left, frozen, for the back button. Its worker would keep the lock.
    addEventListener("pagehide", () => worker.terminate());
    addEventListener("pageshow", (event) => {
      if (!event.persisted) return;
      history.replaceState({ ...history.state, pressed: false }, "");
      location.reload();
    });
    return (message) => worker.postMessage(message);
  },
};
