// Numbers and states as people read them.
import {h} from "./dom.js";

const whole = new Intl.NumberFormat("en", {maximumFractionDigits: 0});
const rough = new Intl.NumberFormat("en", {maximumSignificantDigits: 3, notation: "compact"});

export const number = n => whole.format(n);
export const short = n => rough.format(n);
export const tenths = n => n < 100 ? n.toFixed(1) : number(n);
export const count = (n, one, many = one + "s") => `${number(n)} ${n === 1 ? one : many}`;
export const clock = (ms, timeStyle = "medium") => new Date(ms).toLocaleTimeString("en-GB", {timeStyle});
export const date = iso => `${iso.slice(0, 10)} ${iso.slice(11, 19)} UTC`;

// A key is a string of bytes, which need not be UTF-8. These two escape one for a URL, and undo that.
export const pathOf = key => key.replace(/[^\w~-]/g, c => `%${c.charCodeAt(0).toString(16).padStart(2, "0")}`);
export const keyOf = path => path.replace(/%([0-9a-f]{2})/gi, (_, digits) => String.fromCharCode(parseInt(digits, 16)));

export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return power ? `${tenths(n / 1024 ** power)} ${"KMGT"[power - 1]}iB` : `${n} bytes`;
}

// A server's moods, worst first. Each has a sign, so that none rests on colour.
export const signs = {exposed: "✕", suspected: "!", unreachable: "–", trusted: "✓"};
export const moodOf = server => server.state === "trusted" && !server.reachable ? "unreachable" : server.state;
export const sign = name => h("span", {class: `sign ${name}`, "aria-hidden": true}, signs[name]);

export const storyLink = (item, ...text) => h("a", {href: `#evidence/${encodeURIComponent(item.id)}`}, text);
