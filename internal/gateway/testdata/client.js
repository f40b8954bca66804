// npm's etcd3 against a gateway: node client.js ADDRESS
const assert = require('assert');
const { Etcd3 } = require('etcd3');

const client = new Etcd3({ hosts: process.argv[2], grpcOptions: { 'grpc.default_compression_algorithm': 2 } }); // gzip

async function works() {
  await client.put('js').value('1');
  assert.equal(await client.get('js').string(), '1');
  assert.equal((await client.put('js').value('2').getPrevious()).value, '1');
  const swap = () => client.if('js', 'Value', '==', '2').then(client.put('js').value('3')).else(client.get('js')).commit();
  assert((await swap()).succeeded);
  assert.equal((await swap()).responses[0].response_range.kvs[0].value, '3');
  await Promise.all([1, 2, 3].map(() => client.stm({ retries: 20 }).transact(async tx => tx.put('js').value(await tx.get('js').number() + 1))));
  assert.equal((await client.delete().key('js').getPrevious())[0].value, '6');
  const serializable = 1, accounts = ['bank/a', 'bank/b', 'bank/c'];
  await client.if('bank/a', 'Create', '==', 0).then(...accounts.map(key => client.put(key).value(100))).commit();
  await Promise.all([[0, 1], [1, 2], [0, 2]].map(([from, to]) => client.stm({ retries: 100, isolation: serializable }).transact(async tx => {
    const left = await tx.get(accounts[from]).number() - 10, raised = await tx.get(accounts[to]).number() + 10;
    return Promise.all([tx.put(accounts[from]).value(left), tx.put(accounts[to]).value(raised)]);
  })));
  assert.deepEqual(await Promise.all(accounts.map(key => client.get(key).number())), [80, 100, 120]);
  assert.equal((await client.cluster.memberList({})).members.length, 1);
  assert((await client.maintenance.status()).version);

  const watcher = await client.watch().prefix('js/').withPreviousKV().create();
  const heard = [];
  watcher.on('put', kv => heard.push(`${kv.key}=${kv.value}`));
  const deleted = new Promise(resolve => watcher.on('delete', (kv, before) => resolve(`${kv.key} was ${before.value}`)));
  await client.put('js/b').value('1');
  await client.put('js/a').value('2');
  assert.deepEqual(await client.getAll().prefix('js/').keys(), ['js/a', 'js/b']);
  await client.delete().key('js/b');
  assert.equal(await deleted, 'js/b was 1');
  assert.deepEqual(heard, ['js/b=1', 'js/a=2']);
  await watcher.cancel();
}

works().then(() => process.exit(0), error => { console.error(error); process.exit(1); });
