// The client runs in this worker, whose timers browsers do not slow in a hidden tab.
"use strict";
importScripts("wasm_exec.js");

const notifyTab = (news, more) => postMessage({ news, ...more });

async function download() {
  const response = await fetch("client.wasm");
  if (!response.ok) throw new Error("client.wasm: status " + response.status);
  const parts = [];
  let bytes = 0;
  for (const body = response.body.getReader(); ; ) {
    const { done, value } = await body.read();
    if (done) return new Blob(parts).arrayBuffer();
    parts.push(value);
    notifyTab("loading", { bytes: (bytes += value.length) });
  }
}

async function run() {
  const go = new Go();
  go.env.GODEBUG = "{{godebug}}";
  const { instance } = await WebAssembly.instantiate(await download(), go.importObject);
  await go.run(instance);
}

// Two clients with one key would send two headers for a round. So the lock is held
// for as long as this worker lives, and a second tab waits here until then.
const waiting = setTimeout(() => notifyTab("otherTab"), 1500); // a reload takes less
navigator.locks
  .request("client", () => (clearTimeout(waiting), run()))
  .then(() => notifyTab("failed"), (error) => notifyTab("failed", { detail: String(error) }))
  .finally(() => clearTimeout(waiting));
