// Writes through ioredis's cluster client, which is set up never to resend a command.
// Usage: npm install && node cluster.js PORT
const Redis = require("ioredis");

async function runExample(port) {
  const client = new Redis.Cluster([{ host: "127.0.0.1", port }], {
    retryDelayOnFailover: 0,
    // Nodes send no MOVED, so nothing else makes the client reconnect to a restarted one.
    slotsRefreshInterval: 1000,
    redisOptions: { autoResendUnfulfilledCommands: false },
  });
  try {
    const [version] = await client.call("CSET", "item:javascript", "19.99");
    console.log(`saved as version ${version}`);
  } finally {
    client.disconnect();
  }
}

runExample(Number(process.argv[2]));
