// Sparkplug B's payload by Eclipse Tahu's library, which shares no code with the bridge.
// `node codec.js JSON` writes that payload's bytes. Without an argument, it turns each line "TOPIC HEX" of its standard
// input into a line of JSON.
"use strict";
const readline = require("node:readline");
const sparkplug = require("sparkplug-payload").get("spBv1.0");

// Serials need all 64 bits, so long numbers are written as text first, and then stripped of their quotes.
const withLongs = (key, value) => (value && value.__isLong__ ? `long:${value}` : value);

if (process.argv.length > 2) {
  process.stdout.write(sparkplug.encodePayload(JSON.parse(process.argv[2])));
} else {
  readline.createInterface({ input: process.stdin }).on("line", (line) => {
    const [topic, hex] = line.split(" ");
    const payload = topic.startsWith("spBv1.0/") ? sparkplug.decodePayload(Buffer.from(hex, "hex")) : {};
    console.log(JSON.stringify({ topic, ...payload }, withLongs).replace(/"long:(-?\d+)"/g, "$1"));
  });
}
