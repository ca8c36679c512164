// Usage: node node_clients.js ioredis|node-redis PROTOCOL PORT
'use strict';
const assert = require('node:assert/strict');

const [library, protocolText, portText] = process.argv.slice(2);
const protocol = Number(protocolText);
const port = Number(portText);
const key = (name) => `${library}:${protocol}:${name}`;
const purchase = ['ID', key('order'), 'IFATLEAST', key('buyer'), 'gems', '5',
  'INCREMENT', key('buyer'), 'gems', '-5'];

async function testIoredis() {
  const Redis = require('ioredis');
  const client = new Redis({ host: '127.0.0.1', port, protocol, connectionName: 'game' });
  assert.equal(await client.set(key('text'), 'héllo', 'EX', 100), 'OK');
  assert.deepEqual(await client.mget(key('text'), key('absent')), ['héllo', null]);
  assert.equal(await client.hset(key('buyer'), { gems: 20, name: 'ada' }), 2);
  assert.deepEqual(
    await client.multi().hincrby(key('buyer'), 'gems', -3).hincrby(key('seller'), 'gems', 3).exec(),
    [[null, 17], [null, 3]]);
  assert.deepEqual(await client.call('APPLY', ...purchase), ['OK', 12]);
  assert.deepEqual(await client.call('APPLY', ...purchase), ['OK', 12]);
  assert.equal(await client.call('CAUSAL', 'HSET', key('buyer'), 'position', '3,4'), 1);
  assert.deepEqual(await client.hgetall(key('buyer')), { gems: '12', name: 'ada', position: '3,4' });
  const sums = await Promise.all(Array.from({ length: 1000 }, () => client.incr(key('counter'))));
  assert.deepEqual(sums, Array.from({ length: 1000 }, (_, index) => index + 1));
  await client.pipeline().lpush(key('chat'), 'a', 'b', 'c').ltrim(key('chat'), 0, 1).exec();
  assert.deepEqual(await client.lrange(key('chat'), 0, -1), ['c', 'b']);
  assert.equal(await client.quit(), 'OK');
}

async function testNodeRedis() {
  const client = require('redis').createClient(
    { url: `redis://127.0.0.1:${port}`, RESP: protocol, name: 'game' });
  await client.connect();
  assert.equal(await client.set(key('text'), 'héllo', { EX: 100 }), 'OK');
  assert.deepEqual(await client.mGet([key('text'), key('absent')]), ['héllo', null]);
  assert.equal(await client.hSet(key('buyer'), { gems: 20, name: 'ada' }), 2);
  assert.deepEqual(
    await client.multi().hIncrBy(key('buyer'), 'gems', -3).hIncrBy(key('seller'), 'gems', 3).exec(),
    [17, 3]);
  assert.deepEqual(await client.sendCommand(['APPLY', ...purchase]), ['OK', 12]);
  assert.deepEqual(await client.sendCommand(['APPLY', ...purchase]), ['OK', 12]);
  assert.deepEqual({ ...await client.hGetAll(key('buyer')) }, { gems: '12', name: 'ada' });
  await assert.rejects(client.pfAdd(key('visitors'), 'a'), /unknown command/);
  await client.close();
}

({ 'ioredis': testIoredis, 'node-redis': testNodeRedis })[library]().catch((error) => {
  console.error(error);
  process.exit(1);
});
