// Usage: node stock_client.js ioredis|node-redis PORT
// Runs the calls of stock_client.py, which are lines of JSON, until stdin ends.
'use strict';

const [library, port] = process.argv.slice(2);

async function connectClient() {
  if (library === 'node-redis') {
    const client = require('redis').createClient({ url: `redis://127.0.0.1:${port}` });
    await client.on('error', () => {}).connect();
    return {
      runCommand: (command) => client.sendCommand(command),
      runBlock: (commands) =>
        commands.reduce((block, command) => block.addCommand(command), client.multi()).exec(),
      closeClient: () => client.destroy(),
    };
  }
  const client = new (require('ioredis'))(Number(port), '127.0.0.1').on('error', () => {});
  return {
    runCommand: (command) => client.call(...command),
    runBlock: (commands) =>
      commands.reduce((block, command) => block.call(...command), client.multi()).exec()
        .then((results) => results.map(([, result]) => result)),
    closeClient: () => client.disconnect(),
  };
}

const sharedClient = connectClient();
require('node:readline').createInterface({ input: process.stdin }).on('line', async (line) => {
  const [id, commands, usesNewConnection] = JSON.parse(line);
  const client = await (usesNewConnection ? connectClient() : sharedClient);
  const reply = await (commands.length > 1 ? client.runBlock(commands) : client.runCommand(commands[0]))
    .catch((error) => `error ${error.message}`);
  if (usesNewConnection) client.closeClient();
  console.log(JSON.stringify([id, reply]));
}).on('close', () => process.exit(0));
