// An OPC UA client on node-opcua, which shares no code with the server. It takes a JSON request on each line of its
// standard input, and answers each with a line that begins with "=", since the library prints there too.
"use strict";
const readline = require("node:readline");
const opcua = require("node-opcua-client");
const { OPCUACertificateManager } = require("node-opcua-certificate-manager");

let client, session;
let changes = [];
let unanswered = 0;
let begun;

const plain = (data) => ({
  value: data.value.value,
  status: data.statusCode.name,
  time: data.sourceTimestamp && data.sourceTimestamp.getTime() / 1000,
  seen: Date.now() / 1000,
});
const idOf = (name) => (name.startsWith("i=") ? name : `ns=2;s=${name}`);
const dateOf = (seconds) => (seconds === null ? new Date("1601-01-01T00:00:00Z") : new Date(seconds * 1000));

const requests = {
  async connect({ url, folder, mode }) {
    const manager = new OPCUACertificateManager({ rootFolder: folder, automaticallyAcceptUnknownCertificate: true });
    client = opcua.OPCUAClient.create({
      securityMode: opcua.MessageSecurityMode[mode],
      securityPolicy: mode === "None" ? opcua.SecurityPolicy.None : opcua.SecurityPolicy.Basic256Sha256,
      clientCertificateManager: manager,
      connectionStrategy: { maxRetry: 0 },
      endpointMustExist: false,
    });
    try {
      await client.connect(url);
      session = await client.createSession();
    } catch (error) {
      await client.disconnect();
      throw error;
    }
  },

  async browse({ node }) {
    const { references } = await session.browse(idOf(node));
    return references.map((reference) => reference.browseName.name);
  },

  async read({ node }) {
    return plain(await session.read({ nodeId: idOf(node), attributeId: opcua.AttributeIds.Value }));
  },

  async read_many({ node, count, times }) {
    const nodes = Array(count).fill({ nodeId: idOf(node), attributeId: opcua.AttributeIds.Value });
    await Promise.all(Array.from({ length: times }, () => session.read(nodes)));
  },

  // Sends a request, and leaves its answer to `end`.
  async begin({ request }) {
    unanswered += 1;
    begun = requests[request.do](request)
      .catch((error) => error.message)
      .finally(() => (unanswered -= 1));
    await new Promise((resolve) => setTimeout(resolve, 20));
  },

  async waits() {
    return unanswered > 0;
  },

  async end() {
    return begun;
  },

  async write({ values }) {
    const writes = values.map(([node, dataType, value]) => ({
      nodeId: idOf(node),
      attributeId: opcua.AttributeIds.Value,
      value: { value: { dataType, value } },
    }));
    return (await session.write(writes)).map((status) => status.name);
  },

  async subscribe({ nodes, queue, deadband, interval = 100 }) {
    const subscription = await session.createSubscription2({
      requestedPublishingInterval: interval,
      publishingEnabled: true,
    });
    const filter = new opcua.DataChangeFilter({
      trigger: opcua.DataChangeTrigger.StatusValueTimestamp,
      deadbandType: deadband ? opcua.DeadbandType.Absolute : opcua.DeadbandType.None,
      deadbandValue: deadband,
    });
    const items = await subscription.monitorItems(
      nodes.map((node) => ({ nodeId: idOf(node), attributeId: opcua.AttributeIds.Value })),
      { samplingInterval: 0, queueSize: queue, filter },
      opcua.TimestampsToReturn.Both,
    );
    items.on("changed", (item, data, place) => changes.push({ node: nodes[place], ...plain(data) }));
    return { interval: subscription.publishingInterval, queue: items.monitoredItems[0].result.revisedQueueSize };
  },

  async changes() {
    const taken = changes;
    changes = [];
    return taken;
  },

  async history({ node, start, end, count, bounds }) {
    const options = { numValuesPerNode: count, returnBounds: bounds, isReadModified: false };
    const answer = { rows: [], statuses: [] };
    let continuationPoint;
    do {
      const wanted = { nodeId: idOf(node), continuationPoint };
      const page = await session.readHistoryValue(wanted, dateOf(start), dateOf(end), options);
      answer.statuses.push(page.statusCode.name);
      answer.rows.push(...((page.historyData && page.historyData.dataValues) || []).map(plain));
      continuationPoint = page.continuationPoint;
    } while (continuationPoint && continuationPoint.length);
    return answer;
  },
};

async function main() {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const request = JSON.parse(line);
    const answer = await requests[request.do](request).then(
      (result) => ({ result: result === undefined ? null : result }),
      (error) => ({ error: error.message }),
    );
    console.log(`=${JSON.stringify(answer)}`);
  }
  process.exit(0);
}

main();
