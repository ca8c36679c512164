// Checks when a promise delivers an interruption. The credentials make every write fail.
"use strict";

const assert = require("node:assert/strict");
const { inspect } = require("node:util");
const { Client, Request } = require("tandemkv");

const write = new Request().deleteRecord("quest");
const read = new Request().getRecord("quest");

async function checkTimeout(session) {
  const reply = session.execute(write);
  await Promise.race([reply, "timeout"]);
  await Promise.allSettled([reply]);
  await assert.rejects(session.execute(read), { isInterruption: true });
  await session.execute(read);
}

async function checkDelivery(session, readError) {
  await session.execute(write).catch(readError);
  await session.execute(read);
}

async function checkUnreadErrors(session) {
  for (const request of [write, read, read]) {
    const [{ status }] = await Promise.allSettled([session.execute(request)]);
    assert.equal(status, "rejected");
  }
  await assert.rejects(session.execute(read), { isInterruption: true });
  await session.execute(read);
}

async function main() {
  const [config, credentialsDirectory] = process.argv.slice(2);
  const client = await Client.open(config, { defaultTimeoutMs: 60000, credentialsDirectory });
  await checkTimeout(client.openSession());
  for (const readError of [
    (error) => error.code,
    (error) => error.stack,
    String,
    (error) => assert.equal(Object.freeze(error).isInterruption, true),
    (error) => assert.match(inspect(error), /isInterruption: true/),
    (error) => assert.match(JSON.stringify(error), /"isInterruption":true/),
  ]) {
    await checkDelivery(client.openSession(), readError);
  }
  await checkUnreadErrors(client.openSession());
  console.log("passed");
}

main();
