// Usage: node node_libraries.js LIBRARY PORT PORT
'use strict';
const assert = require('node:assert/strict');
const { once } = require('node:events');
const { setTimeout: sleep } = require('node:timers/promises');
const Redis = require('ioredis');

const [library, ...ports] = process.argv.slice(2);
const urls = ports.map((port) => `redis://127.0.0.1:${port}`);
const runConcurrently = (count, action) =>
  Promise.all(Array.from({ length: count }, (_, index) => action(index)));

async function testRedlock() {
  const Redlock = require('redlock');
  await runConcurrently(8, async (index) => {
    const client = new Redis(urls[index % 2]);
    const redlock = new Redlock([client], { retryCount: -1, retryDelay: 20, retryJitter: 20 });
    for (let round = 0; round < 100; ++round) {
      const lock = await redlock.lock(['redlock:a', 'redlock:b'], 600000);
      await client.set('redlock:count', Number(await client.get('redlock:count')) + 1);
      await (round === 0 ? await lock.extend(600000) : lock).unlock();
    }
  });
  assert.equal(await new Redis(urls[0]).get('redlock:count'), '800');
}

async function testRateLimiter() {
  const { RateLimiterRedis, RateLimiterRes } = require('rate-limiter-flexible');
  const limiters = await runConcurrently(16, (index) => new RateLimiterRedis(
    { storeClient: new Redis(urls[index % 2]), points: 800, duration: 3600 }));
  const results = await runConcurrently(800, (index) => limiters[index % 16].consume('player'));
  assert.deepEqual(results.map((result) => result.consumedPoints).sort((a, b) => a - b),
    results.map((_, index) => index + 1));
  await assert.rejects(limiters[0].consume('player'),
    (result) => result instanceof RateLimiterRes && result.msBeforeNext > 0);
  assert.equal((await limiters[1].get('player')).consumedPoints, 801);
  assert.equal(await limiters[1].delete('player'), true);
}

async function testKeyv() {
  const { createKeyv } = require('@keyv/redis');
  const [sessions, profiles] = ['sessions', 'profiles'].map(
    (namespace, index) => createKeyv(urls[index], { namespace, throwOnErrors: true }));
  await runConcurrently(300, (index) => sessions.set(`player:${index}`, { index }, 600000));
  await profiles.setMany([{ key: 'ada', value: 1 }, { key: 'bob', value: 2 }]);
  assert.deepEqual(await sessions.get('player:7'), { index: 7 });
  assert.equal(await sessions.delete('player:7'), true);
  const keys = [];
  for await (const [key] of sessions.iterator()) keys.push(key);
  assert.equal(keys.length, 299);
  await sessions.clear();
  assert.deepEqual(await sessions.hasMany(['player:1', 'player:299']), [false, false]);
  assert.deepEqual(await profiles.getMany(['ada', 'bob']), [1, 2]);
}

async function testSocketIo() {
  const { createAdapter } = require('@socket.io/redis-adapter');
  const openClients = [() => new Redis(urls[0]),
    () => require('redis').createClient({ url: urls[1] }).connect()];
  const [first, second] = await runConcurrently(2, async (index) => {
    const [publisher, subscriber] = await runConcurrently(2, openClients[index]);
    const listener = require('node:http').createServer().listen(0, '127.0.0.1');
    await once(listener, 'listening');
    const server = new (require('socket.io').Server)(
      listener, { adapter: createAdapter(publisher, subscriber, { requestsTimeout: 60000 }) });
    server.on('connection', (socket) => socket.join('guild'));
    const player = require('socket.io-client').io(`http://127.0.0.1:${listener.address().port}`);
    await once(player, 'connect');
    await subscriber.ping();
    return { server, player };
  });
  const received = [];
  second.player.on('chat', (index) => received.push(index));
  await runConcurrently(800, (index) => first.server.to('guild').emit('chat', index));
  while (received.length < 800) await sleep(10);
  assert.deepEqual(received, received.map((_, index) => index));
  second.server.emit('notice', 'hello');
  assert.deepEqual(await once(first.player, 'notice'), ['hello']);
  while ((await first.server.in('guild').fetchSockets()).length !== 2) await sleep(10);
}

({
  'redlock': testRedlock, 'rate-limiter-flexible': testRateLimiter, 'keyv': testKeyv,
  'socket.io': testSocketIo,
})[library]().then(() => process.exit(0), (error) => {
  console.error(error);
  process.exit(1);
});
