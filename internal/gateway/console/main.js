// Choosing the page and keeping it live. A gateway polls all servers only while
// somebody asks for the status, so a hidden or paused page asks for nothing.
import {addSamples, newest, showCharts} from "./charts.js";
import {byId, h, show} from "./dom.js";
import {showRecord} from "./record.js";
import {showStory} from "./story.js";
import {showUnion} from "./union.js";
import {clock, keyOf, pathOf} from "./words.js";

const refreshEvery = 2000, patience = 10000;
let paused = false, timer, turn = 0, shownAt, viewer;

async function read(path) {
  const response = await fetch(path, {signal: AbortSignal.timeout(patience)});
  if (response.status === 404) return null;
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

// ask is read for what may be refused though the gateway is well. A refusal has an error.
const ask = async path => (await fetch(path, {signal: AbortSignal.timeout(2 * patience)})).json();

// A page reads what it needs, and returns how to draw it and whether it can still change.

async function unionPage() {
  const [status, evidence, cleared, samples] = await Promise.all(["v1/status", "v1/evidence", "v1/cleared", `v1/history?from=${newest()}`].map(read));
  evidence.push(...cleared.map(e => ({...e, kind: "cleared"})).reverse());
  viewer = status;
  return {id: "union", live: true, draw() { addSamples(samples); showCharts(); showUnion(status, evidence); }};
}

async function storyPage(id) {
  const verdict = await read(`v1/evidence/${id}/verdict`);
  viewer ??= await read("v1/status");
  return {id: "story", live: verdict?.finding === "open", draw() { showStory(verdict); }};
}

async function recordPage(key, from) {
  const page = await ask(`v1/history/${pathOf(key)}?format=json&limit=100${from ? `&from=${from}` : ""}`);
  viewer ??= await read("v1/status");
  return {id: "record", live: false, draw() { showRecord(key, from, page); }};
}

function pageAt(hash) {
  const evidence = hash.match(/^#evidence\/(\w+)$/), record = hash.match(/^#history\/([\w%~-]+)(?:\/([\w-]+))?$/);
  if (evidence) return storyPage(evidence[1]);
  return record ? recordPage(keyOf(record[1]), record[2]) : unionPage();
}

async function refresh(arriving) {
  clearTimeout(timer);
  const mine = ++turn;
  let live = true;
  try {
    const page = await pageAt(location.hash);
    if (mine !== turn) return;
    page.draw();
    for (const name of ["union", "story", "record"]) byId(name).hidden = name !== page.id;
    const heading = byId(page.id).querySelector("h1");
    document.title = `${heading.textContent} · Ledgerwatch`;
    show(byId("viewer"), h("b", {}, viewer.name), h("span", {class: "dim", title: `Union ${viewer.union}`}, ` as firm ${viewer.firm} sees it`));
    show(byId("stale"), paused && "Paused: this page is not being updated.");
    if (arriving === true) {
      heading.focus();
      scrollTo(0, 0);
    }
    [live, shownAt] = [page.live, Date.now()];
  } catch (error) {
    if (mine !== turn) return;
    show(byId("stale"), `The gateway does not answer (${error.message}).`, shownAt && ` This page is as it was at ${clock(shownAt)}.`);
  }
  if (live && !paused && !document.hidden) timer = setTimeout(refresh, refreshEvery);
}

byId("pause").addEventListener("click", ({target}) => {
  paused = !paused;
  target.textContent = paused ? "Resume" : "Pause";
  refresh();
});

byId("key").addEventListener("keydown", ({key, target}) => {
  if (key !== "Enter" || !target.value) return;
  location.hash = `#history/${pathOf(String.fromCharCode(...new TextEncoder().encode(target.value)))}`;
});

const themes = ["system", "light", "dark"];
function setTheme(theme) {
  document.documentElement.dataset.theme = theme;
  byId("theme").textContent = `Theme: ${theme}`;
}
byId("theme").addEventListener("click", () => {
  const next = themes[(themes.indexOf(document.documentElement.dataset.theme) + 1) % themes.length];
  setTheme(next);
  localStorage.setItem("theme", next);
});
setTheme(localStorage.getItem("theme") ?? "system");

addEventListener("hashchange", () => refresh(true));
document.addEventListener("visibilitychange", () => document.hidden || paused || refresh());
refresh();
