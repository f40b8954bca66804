// The four charts. Pointing at one, or pressing the arrow keys on it, reads all of
// them at that moment.
import {byId, h, show, svg} from "./dom.js";
import {clock, number, short, tenths} from "./words.js";

// Each chart reaches at least to its floor, so that noise is not drawn as drama, and
// at most to its roof.
const charts = [
  {title: "Throughput", unit: "operations/s", floor: 10, format: number, lines: {ops_s: "union", gateway_ops_s: "this gateway"}},
  {title: "Latency", unit: "ms, p99 at this gateway", floor: 10, aim: 50, format: tenths, lines: {read_p99_ms: "reads", write_p99_ms: "writes"}},
  {title: "Audit lag", unit: "seconds", floor: 4, aim: 60, format: tenths, lines: {audit_lag_s: "worst"}},
  {title: "Audit share", unit: "% of servers’ data traffic", floor: 12, roof: 100, aim: 10, scale: 100, format: tenths, lines: {audit_ratio: "audit ÷ data"}},
];
const width = 300, height = 100, hour = 3600e3;
const gap = 10e3; // between samples, beyond which a line breaks

let samples = [];
let pointed = null; // a time

export const newest = () => samples.at(-1)?.unix_ms ?? 0;

export function addSamples(fresh) {
  const from = fresh.at(-1).unix_ms - hour;
  samples = samples.filter(s => s.unix_ms >= from && s.unix_ms < fresh[0].unix_ms).concat(fresh);
}

// The span is no longer than the history, so that a young gateway's charts are not mostly empty.
const span = () => Math.min(byId("span").querySelector(":checked").value * 60e3, Math.max(60e3, newest() - samples[0]?.unix_ms));
const visible = () => samples.filter(s => s.unix_ms >= newest() - span());
const xOf = time => (width * (1 - (newest() - time) / span())).toFixed(1);

function ceiling(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 1.2, 1.6, 2, 3, 4, 6, 8, 10].find(step => unit * step >= value);
}

// runs splits a line wherever nothing was measured.
function runs(shown, key) {
  const all = [];
  shown.forEach((s, i) => {
    if (!(key in s)) return;
    if (i === 0 || !(key in shown[i - 1]) || s.unix_ms - shown[i - 1].unix_ms > gap) all.push([]);
    all.at(-1).push(s);
  });
  return all;
}

function figure({title, unit, floor, roof = Infinity, aim, scale = 1, format, lines}, shown, read) {
  const keys = Object.keys(lines);
  const peak = Math.max(0, ...shown.flatMap(s => keys.map(key => (s[key] ?? 0) * scale)));
  const top = Math.min(roof, ceiling(Math.max(floor, 1.05 * peak)));
  const yOf = value => (height * Math.max(0, 1 - value / top)).toFixed(1);
  const level = (value, kind) => svg("path", {class: kind, d: `M0 ${yOf(value)}H${width}`});
  const line = (key, i) => {
    const parts = runs(shown, key).map(run => ({run, d: `M${run.map(s => `${xOf(s.unix_ms)} ${yOf(s[key] * scale)}`).join("L")}h0`}));
    return svg("g", {class: `series${i}`},
      i === 0 && svg("path", {class: "area", d: parts.map(({run, d}) => `${d}V${height}H${xOf(run[0].unix_ms)}Z`).join("")}),
      svg("path", {class: "line", d: parts.map(({d}) => d).join("")}));
  };
  const aimed = aim <= top;
  return h("figure", {class: "card"},
    h("figcaption", {}, h("h3", {}, title), " ", h("span", {class: "dim"}, unit)),
    h("dl", {}, keys.map((key, i) => h("div", {class: `series${i}`},
      h("dt", {}, lines[key]),
      h("dd", {}, key in read ? format(read[key] * scale) : "–")))),
    h("div", {class: "plot"},
      h("div", {class: "ys", "aria-hidden": true}, [top, top / 2, 0].map(value => h("span", {}, short(value)))),
      svg("svg", {
        viewBox: `0 0 ${width} ${height}`, preserveAspectRatio: "none", tabindex: 0, role: "img",
        "aria-label": `${title}: at most ${format(peak)} ${unit}. The arrow keys move through time.`,
      },
        [top, top / 2, 0].map(value => level(value, "grid")),
        aimed && level(aim, "aim"),
        keys.map(line).reverse(),
        pointed !== null && svg("path", {class: "cursor", d: `M${xOf(read.unix_ms)} 0V${height}`})),
      h("div", {class: "xs"},
        h("span", {}, clock(newest() - span(), "short")),
        aimed && h("span", {class: "aim"}, `aim: ${aim}`),
        h("span", {class: pointed === null ? "" : "pointed"}, clock(read.unix_ms)))));
}

const nearest = (shown, time) => Math.max(0, shown.findLastIndex(s => s.unix_ms <= time));

export function showCharts() {
  const shown = visible();
  if (shown.length) show(byId("charts"), charts.map(chart => figure(chart, shown, shown[nearest(shown, pointed ?? Infinity)])));
}

function point(time) {
  if (pointed !== (pointed = time)) showCharts();
}

byId("span").addEventListener("change", showCharts);
byId("charts").addEventListener("pointerleave", () => point(null));
byId("charts").addEventListener("focusout", () => point(null));
byId("charts").addEventListener("pointermove", event => {
  const box = event.target.closest("svg")?.getBoundingClientRect();
  point(box ? newest() - span() * (box.right - event.clientX) / box.width : null);
});
byId("charts").addEventListener("keydown", event => {
  const step = {ArrowLeft: -1, ArrowRight: 1}[event.key], shown = visible();
  if (!step) return;
  event.preventDefault();
  const stride = Math.max(1, Math.round(shown.length / 100));
  point(shown[Math.max(0, nearest(shown, pointed ?? Infinity) + step * stride)]?.unix_ms ?? null);
});
