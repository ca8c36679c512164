// The driver of the Node client. driver.py describes the protocol.
"use strict";

const readline = require("node:readline");
const { Client, Range, Request, TandemKVError } = require("tandemkv");

let client;
const sessions = new Map();
const calls = new Map();
const subscriptions = new Map();
const reports = [];

const parseBytes = (word) => Buffer.from(word.slice(1), "hex");
const parseText = (word) => parseBytes(word).toString();
const formatBytes = (data) => data && Buffer.from(data).toString("hex");
const formatScore = (score) => new BigInt64Array(Float64Array.of(score).buffer)[0];
const makeOk = (results = []) => formatOutcome({ requestNumber: 0, isRepeat: false, results });
const makeTextOk = (text) =>
  makeOk([{ value: Buffer.from(text), isSkipped: false, elements: [], fields: [], items: [] }]);

function parseArgument(word, request) {
  const text = word.slice(1);
  return {
    s: () => parseText(word),
    x: () => parseBytes(word),
    i: () => (Number.isSafeInteger(Number(text)) ? Number(text) : BigInt(text)),
    f: () => new Float64Array(BigInt64Array.of(BigInt(text)).buffer)[0],
    m: () => Number(text),
    q: () => request,
    r: () =>
      text.split(";").reduce((target, call) => invokeFunction(target, call.split(":")), Range),
  }[word[0]]();
}

function invokeFunction(target, [name, ...words]) {
  const method = name.replace(/_(.)/g, (match, letter) => letter.toUpperCase());
  return target[method](...words.map((word) => parseArgument(word, target)));
}

function parseRequest([consistency, ...words]) {
  return words.reduce(
    (request, call) => invokeFunction(request, call.split(",")),
    new Request(consistency),
  );
}

function formatResult({ value, isSkipped, elements, fields, items }) {
  return [
    formatBytes(value),
    isSkipped,
    elements.map(formatBytes),
    fields.map((field) => [
      formatBytes(field.name),
      field.type,
      formatBytes(field.value),
      field.elements.map(formatBytes),
    ]),
    items.map((item) => [formatBytes(item.value), formatScore(item.score), item.sequenceNumber]),
  ];
}

function formatOutcome(outcome) {
  const { requestNumber, isRepeat } = outcome;
  if (outcome instanceof TandemKVError) {
    return [
      "error",
      outcome.code,
      formatBytes(outcome.message),
      requestNumber,
      isRepeat,
      outcome.failedOperationIndex,
      outcome.isInterruption,
      outcome.lostWrites,
    ];
  }
  return ["ok", requestNumber, isRepeat, outcome.results.map(formatResult)];
}

function formatNotification({ kind, key, index, changes }) {
  return [
    "notification",
    kind,
    formatBytes(key),
    index,
    changes.map((change) => [
      change.kind,
      formatBytes(change.field),
      formatBytes(change.value),
      change.integer,
      formatScore(change.score),
    ]),
  ];
}

function makeWaitOptions(milliseconds) {
  return {
    signal: milliseconds === "0" ? AbortSignal.abort() : AbortSignal.timeout(Number(milliseconds)),
  };
}

function addSession(session) {
  sessions.set(String(session.id), session);
  return session.id;
}

async function timeSessions(sessionCount, valueBytes, milliseconds, prefix) {
  const value = Buffer.alloc(Number(valueBytes), "x");
  const deadline = performance.now() + Number(milliseconds);
  const latencies = [];
  let replyCount = 0;
  const runSession = async (unused, index) => {
    const session = client.openSession();
    const key = `{${prefix}:${index}}`;
    for (let count = 0, start; (start = performance.now()) < deadline; ++count, ++replyCount) {
      if (count % 20 === 19) {
        await session.execute(
          new Request().incrementField(key, "coins", 1).setIdempotencyKey(key + count, 10000),
        );
      } else if (count % 2 === 0) {
        await session.execute(new Request("causal").setField(key, "value", value));
      } else if (
        !(
          await session.execute(new Request("causal").getField(key, "value"))
        ).results[0].value.equals(value)
      ) {
        throw new Error("wrong value");
      }
      if (index === 0) {
        latencies.push(performance.now() - start);
      }
    }
    session.close();
  };
  await Promise.all(Array.from({ length: Number(sessionCount) }, runSession));
  return [replyCount, Math.round(1e6 * Float64Array.from(latencies).sort()[latencies.length >> 1])];
}

const commands = {
  async open(config, timeoutMs, maxPending, credentials, mode) {
    const addReport = async (...report) => {
      if (mode === "close") {
        await client.close();
      }
      reports.push(report);
      if (mode === "throw") {
        throw new Error("callback failure");
      }
    };
    const callbacks = {
      onLostWrites: (session, lostWrites) => addReport("lost", session, lostWrites),
      onResolved: (session, outcome) => addReport("resolved", session, formatOutcome(outcome)),
      onWarning: (message) => addReport("warning", formatBytes(message)),
    };
    client = await Client.open(parseText(config), {
      defaultTimeoutMs: Number(timeoutMs),
      maxPendingRequestCount: Number(maxPending),
      credentialsDirectory: parseText(credentials),
      ...(mode === "none" ? {} : callbacks),
    });
    return makeOk();
  },
  open_session: () => addSession(client.openSession()),
  import_session: async (token) => addSession(await client.importSession(parseText(token))),
  close_session: (session) => sessions.get(session).close(),
  submit(name, session, ...words) {
    calls.set(name, sessions.get(session).submit(parseRequest(words)));
    return calls.get(name).requestNumber;
  },
  wait: async (name, milliseconds) =>
    formatOutcome(await calls.get(name).wait(makeWaitOptions(milliseconds))),
  execute: async (session, milliseconds, ...words) =>
    formatOutcome(
      await sessions.get(session).execute(parseRequest(words), makeWaitOptions(milliseconds)),
    ),
  flush: async (session) => makeOk(await sessions.get(session).flushWrites()),
  export: async (session) => makeTextOk(await sessions.get(session).exportToken()),
  metrics: async () => makeTextOk(await client.formatMetrics()),
  subscribe: (name, key) => void subscriptions.set(name, client.subscribeKey(parseBytes(key))),
  unsubscribe: (name) => subscriptions.get(name).close(),
  async next(name, milliseconds) {
    const notification = await subscriptions
      .get(name)
      .takeNotification(makeWaitOptions(milliseconds));
    return notification && formatNotification(notification);
  },
  reports: () => reports,
  close: () => client.close(),
  time: timeSessions,
};

async function runCommand([name, ...words]) {
  try {
    return (await commands[name](...words)) ?? null;
  } catch (error) {
    if (error instanceof TandemKVError) {
      return formatOutcome(error);
    }
    if (error.name === "AbortError" || error.name === "TimeoutError") {
      return ["cancelled"];
    }
    throw error;
  }
}

async function main() {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const response = await runCommand(line.split(" "));
    console.log(
      JSON.stringify(response, (key, value) => (typeof value === "bigint" ? String(value) : value)),
    );
  }
}

main();
