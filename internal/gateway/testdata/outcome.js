// Prints how npm's etcd3 sees a put that fails: node outcome.js ADDRESS
const { Etcd3 } = require('etcd3');
const { InterceptingCall } = require('@grpc/grpc-js');

// etcd3's errors drop the trailers, so an interceptor takes them.
let outcome;
const noteOutcome = (options, next) => new InterceptingCall(next(options), {
  start: (metadata, _, start) => start(metadata, {
    onReceiveStatus(status, pass) {
      [outcome] = status.metadata.get('ledgerwatch-outcome');
      pass(status);
    },
  }),
});

const client = new Etcd3({ hosts: process.argv[2], faultHandling: { global: require('cockatiel').noop } });
client.put('k').value('v').options({ interceptors: [noteOutcome] }).exec()
  .catch(() => console.log(outcome ?? 'unknown'))
  .finally(() => client.close());
