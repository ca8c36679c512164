"use strict";

const { setImmediate: waitForNextTurn } = require("node:timers/promises");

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
    if (failure.interruptedBy !== 0) {
      // In a turn of its own, no other continuation runs between the delivery and the handler.
      await waitForNextTurn();
      options?.signal?.throwIfAborted();
      this.#session._deliverFailure(failure);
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
    if (event.failure?.interruptedBy && event.failure.interruptedBy === this.requestNumber) {
      this.#session._addInterruption(this.requestNumber, event.lostWrites);
    }
    this.#event = event;
    for (const listener of this.#listeners) {
      listener(event);
    }
    this.#listeners = null;
  }
}

module.exports = { PendingCall };
