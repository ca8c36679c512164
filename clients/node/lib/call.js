"use strict";

const { setImmediate: waitForNextTurn } = require("node:timers/promises");

// Reading one of these shows that the program has the error.
const ERROR_PROPERTIES = ["name", "message", "stack", "code", "isInterruption", "lostWrites"];

// Returns a function that runs deliver once, and makes each of ERROR_PROPERTIES call it first.
function deliverOnRead(failure, deliver) {
  const values = Object.fromEntries(ERROR_PROPERTIES.map((name) => [name, failure[name]]));
  // A frozen error keeps its accessors.
  const replaceAccessor = (name) =>
    Reflect.defineProperty(failure, name, { value: values[name], writable: true });
  let isDelivered = false;
  const deliverOnce = () => {
    if (!isDelivered) {
      isDelivered = true;
      deliver();
      ERROR_PROPERTIES.forEach(replaceAccessor);
    }
    return values;
  };
  for (const name of ERROR_PROPERTIES) {
    Object.defineProperty(failure, name, {
      get: () => deliverOnce()[name],
      set: (value) => {
        deliverOnce()[name] = value;
        replaceAccessor(name);
      },
    });
  }
  return deliverOnce;
}

class PendingCall {
  #session; // Null for a call of the client.
  #followsInterruption; // The interrupting reply preceded the submission.
  #deliverFailure = null;
  #event = null;
  #listeners = [];

  constructor(session, requestNumber, followsInterruption) {
    this.#session = session;
    this.#followsInterruption = followsInterruption;
    this.requestNumber = requestNumber;
  }

  static startCall(connection, kind, targetId, data, options) {
    return new PendingCall(null, 0, false)._start(connection, kind, targetId, data, options);
  }

  get hasReply() {
    return this.#event !== null;
  }

  async wait(options) {
    const { reply, failure } = await this._waitForEvent(options?.signal);
    if (reply) {
      return reply;
    }
    // A rejection delivers nothing, since a timeout may have won a Promise.race. But an error that
    // the program catches and does not read must not block the session forever. A call that
    // follows the interruption fails at once, before any timeout, so its rejection delivers.
    if (this.#followsInterruption && this.#deliverFailure) {
      // In a turn of its own, no other continuation runs between the delivery and the handler.
      await waitForNextTurn();
      options?.signal?.throwIfAborted();
      this.#deliverFailure();
    }
    throw failure;
  }

  async _waitForText(options) {
    return (await this.wait(options)).results[0].getText();
  }

  _waitForEvent(signal) {
    signal?.throwIfAborted();
    return (
      this.#event ??
      new Promise((resolve, reject) => {
        if (!signal) {
          this.#listeners.push(resolve);
          return;
        }
        const receiveEvent = (event) => {
          signal.removeEventListener("abort", abort);
          resolve(event);
        };
        const abort = () => {
          this.#listeners = this.#listeners.filter((listener) => listener !== receiveEvent);
          reject(signal.reason);
        };
        signal.addEventListener("abort", abort, { once: true });
        this.#listeners.push(receiveEvent);
      })
    );
  }

  _start(connection, kind, targetId, data, options) {
    connection.startCall((event) => this.#complete(event), kind, targetId, data, options);
    return this;
  }

  #complete(event) {
    const { failure } = event;
    if (failure?.interruptedBy) {
      this.#deliverFailure = deliverOnRead(failure, () => this.#session._deliverFailure(failure));
      if (failure.interruptedBy === this.requestNumber) {
        this.#session._addInterruption(this.requestNumber, event.lostWrites);
      }
    }
    this.#event = event;
    for (const listener of this.#listeners) {
      listener(event);
    }
    this.#listeners = null;
  }
}

module.exports = { PendingCall };
