// Usage: node check-ioredis.js standalone|cluster PORT
const assert = require("node:assert/strict");
const Redis = require("ioredis");

async function checkClient(mode, port) {
  const address = { host: "127.0.0.1", port };
  const client = mode === "cluster" ? new Redis.Cluster([address]) : new Redis(address);
  const keys = Array.from({ length: 20 }, (_, index) => `ioredis:${mode}:${index}`);
  await Promise.all(keys.map((key) => client.set(key, key)));
  assert.deepEqual(await Promise.all(keys.map((key) => client.get(key))), keys);
  assert.equal((await client.call("CGET", keys[0], "CONFIDENCE", "1"))[0], keys[0]);

  const [first, second] = [`{ioredis:${mode}}:1`, `{ioredis:${mode}}:2`];
  const replies = await client.pipeline().set(first, "1").mget(first, second).del(first).exec();
  assert.deepEqual(replies, [[null, "OK"], [null, ["1", null]], [null, 1]]);
  assert.equal(await client.incr(first), 1);
  await assert.rejects(client.lpop(first), /^ReplyError: ERR /);
  console.log(`${mode === "cluster" ? client.nodes("master").length : 1} nodes`);
  await client.quit();
}

checkClient(process.argv[2], Number(process.argv[3]));
