// Checks what only the Node client has. test_languages.py runs it.
"use strict";

const assert = require("node:assert/strict");
const { once } = require("node:events");
const { Worker, isMainThread, parentPort } = require("node:worker_threads");
const { Client, ErrorCode, NotificationKind, Range, Request } = require("tandemkv");

const config = process.argv[2];

async function checkInvalidArguments(session) {
  const request = new Request().setField("node:kept", "a", "1");
  for (const addOperation of [
    () => request.setField("node:kept", "a"),
    () => request.setField("node:kept", "a", 2),
    () => request.setField("node:kept", "\ud800", "2"),
    () => request.setInteger("node:kept", "a", 1.5),
    () => request.incrementField("node:kept", "a", 2 ** 53),
    () => request.incrementField("node:kept", "a", 2n ** 63n),
    () => request.setExpiry("node:kept", null),
    () => request.setExpiry("node:kept", NaN),
    () => request.setScore("node:kept", "board", "m", "1"),
    () => request.removeRange("node:kept", "board", { limit: 1 }),
    () => request.removeRange("node:kept", "board", Range.selectScores(1)),
    () => request.removeRange("node:kept", "board", Range.selectAll().withLimit(undefined)),
    () => request.setIdempotencyKey("key", null),
    () => session.submit({}),
    () => new Request("eventual"),
  ]) {
    assert.throws(addOperation, TypeError, String(addOperation));
  }
  const reply = await session.execute(request.getField("node:kept", "a"));
  assert.deepEqual([reply.requestNumber, reply.results.length], [1, 2]);
  assert.equal(reply.results[1].getInteger(), 1n);
  await assert.rejects(session.execute(new Request().setExpiry("node:kept", -0.5)), {
    code: ErrorCode.InvalidArgument,
  });
  await assert.rejects(Client.open(config, { defaultTimeout: 5 }), /defaultTimeout is no option/);
  await assert.rejects(Client.open(config, { signal: AbortSignal.abort() }), {
    name: "AbortError",
  });
  await assert.rejects(Client.open(`${config}\0`), /zero byte/);
}

async function checkRangeCopiesBuffers(session) {
  const buffer = Buffer.from("a");
  const ranges = [Range.selectNames(buffer, buffer), Range.selectNamesFrom(buffer)];
  buffer.write("b");
  const request = new Request().setField("node:range", "a", "1").setField("node:range", "b", "2");
  ranges.forEach((range) => request.getFieldRange("node:range", "", range));
  const { results } = await session.execute(request);
  assert.deepEqual(
    results.slice(2).map(({ fields }) => String(fields[0].name)),
    ["a", "a"],
  );
}

async function checkCallbackMethods() {
  class Options {
    defaultTimeoutMs = 60000;
    slowRequestThresholdMs = 0.0001;
    warningCount = 0;
    onWarning() {
      ++this.warningCount;
    }
  }
  const options = new Options();
  const client = await Client.open(config, options);
  await client.openSession().execute(new Request().getRecord("node:absent"));
  await client.close();
  assert.ok(options.warningCount > 0);
}

async function checkIteration(client, session) {
  const subscription = client.subscribeKey("node:watched");
  for await (const notification of subscription) {
    if (notification.kind === NotificationKind.Changed) {
      break;
    }
    await session.execute(new Request().setField("node:watched", "a", "1"));
  }
  assert.equal(await subscription.takeNotification(), null);
}

// The worker's client is still open, and waits for a notification.
async function checkWorkerTermination() {
  const worker = new Worker(__filename, { argv: [config] });
  await once(worker, "message");
  await worker.terminate();
}

async function main() {
  let receiveWarning;
  const warning = new Promise((resolve) => (receiveWarning = resolve));
  const client = await Client.open(config, {
    defaultTimeoutMs: 60000,
    batchIntervalMs: 0,
    slowRequestThresholdMs: 0.0001,
    useWitnesses: false,
    usesReservedConnections: true,
    onWarning: receiveWarning,
  });
  const session = client.openSession();
  if (!isMainThread) {
    for await (const notification of client.subscribeKey("node:worker")) {
      parentPort.postMessage(notification.kind);
    }
  }
  await checkInvalidArguments(session);
  await checkRangeCopiesBuffers(session);
  await checkCallbackMethods();
  await checkIteration(client, session);
  assert.equal(typeof (await warning), "string");
  await checkWorkerTermination();
  console.log("passed"); // The idle client must not keep the process running.
}

main();
