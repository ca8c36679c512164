"use strict";

const { PendingCall } = require("./call");
const { Connection } = require("./connection");
const { Encoder, toMilliseconds } = require("./encoder");
const { CommandKind, EventKind, Option } = require("./generated");
const { Session } = require("./session");
const { Subscription } = require("./subscription");

function checkType(name, value, type) {
  if (typeof value !== type) {
    throw new TypeError(`${name} has the type ${typeof value}; expected ${type}`);
  }
  return value;
}

const toMicroseconds = (milliseconds) => toMilliseconds(milliseconds * 1000);

// Each has its type, and a function that returns the arguments of writeOption, or false.
const OPTIONS = new Map(
  Object.entries({
    defaultTimeoutMs: ["number", (value) => [Option.TimeoutMs, toMilliseconds(value), ""]],
    maxPendingRequestCount: ["number", (value) => [Option.MaxPendingRequestCount, value, ""]],
    credentialsDirectory: ["string", (value) => [Option.CredentialsDirectory, 0, value]],
    batchIntervalMs: ["number", (value) => [Option.BatchIntervalUs, toMicroseconds(value), ""]],
    slowRequestThresholdMs: [
      "number",
      (value) => [Option.SlowRequestThresholdUs, toMicroseconds(value), ""],
    ],
    useWitnesses: ["boolean", (value) => !value && [Option.SkipWitnesses, 0, ""]],
    usesReservedConnections: [
      "boolean",
      (value) => value && [Option.UseReservedConnections, 0, ""],
    ],
    onLostWrites: ["function", () => [Option.ReportLostWrites, 0, ""]],
    onResolved: ["function", () => [Option.ReportResolutions, 0, ""]],
    onWarning: ["function", () => [Option.ReportWarnings, 0, ""]],
  }),
);

// An instance of a class has its callbacks in the prototype, and may have other properties.
function copyOptions(options) {
  const isPlainObject = [null, Object.prototype].includes(Object.getPrototypeOf(options));
  const unknownName = Object.keys(options).find((name) => name !== "signal" && !OPTIONS.has(name));
  if (isPlainObject && unknownName !== undefined) {
    throw new TypeError(`${unknownName} is no option of a client`);
  }
  const copyValue = (value) => (typeof value === "function" ? value.bind(options) : value);
  return Object.fromEntries([...OPTIONS.keys()].map((name) => [name, copyValue(options[name])]));
}

function encodeOptions(options) {
  const output = new Encoder();
  for (const [name, [type, convert]] of OPTIONS) {
    const value = options[name];
    const option = value !== undefined && convert(checkType(name, value, type));
    if (option) {
      output.writeOption(...option);
    }
  }
  return output;
}

function runCallback(options, report) {
  if (report.kind === EventKind.LostWrites) {
    return options.onLostWrites(report.sessionId, report.lostWrites);
  }
  if (report.kind === EventKind.Resolved) {
    return options.onResolved(report.sessionId, report.reply ?? report.failure);
  }
  return options.onWarning(report.message);
}

class Client {
  #connection;
  #lastSessionId = 0;
  #lastSubscriptionId = 0;

  constructor(connection) {
    if (!(connection instanceof Connection)) {
      throw new TypeError("use await Client.open(config) instead of the constructor");
    }
    this.#connection = connection;
  }

  static async open(config, clientOptions = {}) {
    const { signal } = clientOptions;
    const options = copyOptions(clientOptions);
    const encodedOptions = encodeOptions(options);
    checkType("config", config, "string");
    const connection = new Connection((report) => runCallback(options, report));
    const call = PendingCall.startCall(
      connection,
      CommandKind.OpenClient,
      0,
      Buffer.from(config),
      encodedOptions,
    );
    try {
      await call.wait({ signal });
    } catch (error) {
      connection.close();
      throw error;
    }
    return new Client(connection);
  }

  openSession() {
    this.#connection.sendCommand(CommandKind.OpenSession, 0, ++this.#lastSessionId);
    return new Session(this.#connection, this.#lastSessionId);
  }

  async importSession(token, options) {
    checkType("token", token, "string");
    const call = PendingCall.startCall(
      this.#connection,
      CommandKind.ImportSession,
      this.#lastSessionId + 1,
      token,
    );
    const session = new Session(this.#connection, ++this.#lastSessionId);
    try {
      await call.wait(options);
    } catch (error) {
      session.close();
      throw error;
    }
    return session;
  }

  subscribeKey(key) {
    if (key === undefined) {
      throw new TypeError("key is undefined");
    }
    this.#connection.sendCommand(CommandKind.Subscribe, 0, ++this.#lastSubscriptionId, key);
    return new Subscription(this.#connection, this.#lastSubscriptionId);
  }

  formatMetrics(options) {
    return PendingCall.startCall(this.#connection, CommandKind.FormatMetrics, 0)._waitForText(
      options,
    );
  }

  close() {
    return this.#connection.close();
  }
}

module.exports = { Client };
