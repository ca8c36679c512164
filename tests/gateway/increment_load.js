// Usage: node increment_load.js ioredis|ioredis-shared|node-redis PORT KEY...
// Increments each key in a loop of its own until stdin ends. Prints the loop's index and the reply
// or error of each command. With ioredis-shared, all loops use one connection.
'use strict';

const [library, portText, ...keys] = process.argv.slice(2);
const port = Number(portText);
let isRunning = true;
process.stdin.on('end', () => { isRunning = false; }).resume();

async function connectClient() {
  if (library === 'node-redis') {
    const client = require('redis').createClient({ url: `redis://127.0.0.1:${port}` });
    await client.on('error', () => {}).connect();
    return (key) => client.hIncrBy(key, 'n', 1);
  }
  const client = new (require('ioredis'))({ host: '127.0.0.1', port }).on('error', () => {});
  return (key) => client.hincrby(key, 'n', 1);
}

const sharedClient = library === 'ioredis-shared' && connectClient();
Promise.all(keys.map(async (key, index) => {
  const incrementKey = await (sharedClient || connectClient());
  while (isRunning) {
    console.log(`${index} ${await incrementKey(key).catch((error) => `error ${error.message}`)}`);
  }
})).then(() => process.stdout.write('', () => process.exit(0)));
