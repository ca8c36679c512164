"use strict";

// Reading one of these shows that the program has the error.
const ERROR_PROPERTIES = ["name", "message", "stack", "code", "isInterruption", "lostWrites"];

// Makes the first use of any of ERROR_PROPERTIES run deliver.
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
}

class PendingCall {
  #session; // Null for a call of the client.
  #event = null;
  #listeners = [];

  constructor(session, requestNumber) {
    this.#session = session;
    this.requestNumber = requestNumber;
  }

  static startCall(connection, kind, targetId, data, options) {
    return new PendingCall(null, 0)._start(connection, kind, targetId, data, options);
  }

  get hasReply() {
    return this.#event !== null;
  }

  async wait(options) {
    const { reply, failure } = await this._waitForEvent(options?.signal);
    if (reply) {
      return reply;
    }
    // A rejection delivers no interruption: a timeout may have won a Promise.race, or the only
    // handler may be the empty one of a promise that the program awaits later.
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
      deliverOnRead(failure, () => this.#session._deliverFailure(failure));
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
