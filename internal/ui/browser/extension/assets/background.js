// Runs the client for as long as the browser runs, and passes messages between it and the extension's pages.
//
// Nothing here may depend on a post. So this script asks the client only for its status, which
// the queue has no part in. It never reads what a page and the client say about posts.
"use strict";
(async () => {
  const restartDelay = 10000, statusInterval = 30000;
  const pages = new BroadcastChannel("client");
  const pending = new Map();
  let worker = null, news = { news: "starting" }, mark, requests = 0;
  let unspent = ""; // the invitation of a join that can be tried again

  // In Chromium only the service worker can reach the toolbar.
  function markToolbar(wanted) {
    if (mark !== wanted) (globalThis.setMark ?? chrome.runtime.sendMessage)({ mark: (mark = wanted) });
  }
  const announce = (latest) => pages.postMessage((news = latest));

  function call(message) {
    return new Promise((answered) => {
      pending.set(++requests, answered);
      worker?.postMessage({ ...message, id: requests });
    });
  }
  const command = (target, request = {}) => call({ method: "POST", target, body: JSON.stringify(request) });

  function endWorker(latest) {
    worker?.terminate();
    worker = null;
    pending.clear();
    announce(latest);
  }

  function halt(latest) {
    endWorker(latest);
    markToolbar("attention");
  }

  function fail(detail) {
    halt({ news: "failed", detail });
    setTimeout(() => news.news === "failed" && launch(), restartDelay);
  }

  // A pause outlasts the browser, as an empty file beside the client's.
  const folder = () => navigator.storage.getDirectory();
  const isPaused = async () => (await Array.fromAsync((await folder()).keys())).includes("paused");

  async function launch() {
    try {
      if (await isPaused()) {
        markToolbar("paused");
        return endWorker({ news: "paused" });
      }
    } catch (error) {
      return fail(String(error));
    }
    endWorker({ news: "starting" });
    worker = new Worker("worker.js");
    worker.onerror = (error) => fail(error.message);
    worker.onmessage = async ({ data }) => {
      if (data.id) {
        pending.get(data.id)(data);
        pending.delete(data.id);
      } else if (data.news === "failed") {
        fail(data.detail);
      } else if (data.news === "cleared") {
        halt(data);
      } else if (data.news === "ready") {
        await start({});
        announce(data);
      }
    };
  }

  async function start(request) {
    const answer = await command("start", { ...request, unguarded: "{{unguarded}}" === "true" });
    markToolbar(JSON.parse(answer.reply).problem ? "attention" : "running");
    return answer;
  }

  // For an order that stops the client. The popup that gave it may close before the answer.
  async function callAndRestart(message) {
    announce({ news: "starting" }); // or other pages would take the stop for a failure
    const answer = await call(message);
    const { problem, detail } = JSON.parse(answer.reply);
    if (!problem) launch();
    else if (problem === "short") announce({ news: "ready" }); // a refused passphrase stops nothing
    else halt({ news: "failed", detail });
    return answer;
  }

  const orders = {
    hello: () => announce(news),
    // A popup forgets everything when it closes, and a door's invitation cannot be had twice.
    async start({ body }) {
      const request = JSON.parse(body);
      unspent = request.invitation ||= unspent;
      const answer = await start(request);
      const { problem, again } = JSON.parse(answer.reply);
      if (!again) unspent = "";
      if (!problem) pages.postMessage({ news: "running" }); // other pages may still ask for a passphrase or a link
      return answer;
    },
    async pause() {
      await (await folder()).getFileHandle("paused", { create: true });
      announce({ news: "starting" });
      await command("stop"); // which saves the queue
      await launch();
    },
    async resume() {
      if (await isPaused()) await (await folder()).removeEntry("paused");
      await launch();
    },
    // A page has failed, and so could cancel nothing. The client stays stopped until its owner tries again.
    async end({ body }) {
      await command("stop");
      halt({ news: "failed", detail: body });
    },
    lock: callAndRestart,
    forget: callAndRestart,
    restart: launch,
  };
  pages.onmessage = async ({ data }) => {
    try {
      const answer = await (orders[data.target] ?? call)(data);
      if (answer) pages.postMessage({ ...answer, id: data.id });
    } catch (error) {
      fail(String(error));
    }
  };

  setInterval(async () => {
    if (mark === "running" && news.news === "ready" && JSON.parse((await command("status")).reply).ended) markToolbar("attention");
  }, statusInterval);
  launch();
})();
