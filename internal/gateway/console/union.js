// The union: its firms, council, evidence, shards and servers. Every list puts the worst
// first and stops after a few rows, so that 1,000 servers take no more reading than 8.
import {byId, h, show} from "./dom.js";
import {bytes, count, date, moodOf, number, sign, signs, storyLink, tenths} from "./words.js";

const namedUpTo = 48; // servers; beyond that a tile has no room for a name
const lagLimit = 60, diskLimit = 0.15;
const ranks = Object.keys(signs);

const kinds = {
  deviation: ["exposed", "Proof that it broke the rules"],
  fork: ["exposed", "Proof that it signed two histories"],
  challenge: ["suspected", "Unanswered challenge"],
  loss: ["unreachable", "Admission that it lost a ledger"],
  cleared: ["trusted", "Challenge, since answered"],
};
const causes = {
  "gone back": "Gone back", frozen: "Frozen", "disks lost": "Disks lost", "members away": "Members away", "no council": "No council", "no third firm": "No third firm",
  "cut off": "Cut off", filling: "Waiting for records", changing: "Between epochs", slow: "Slow",
};
const passing = ["filling", "changing", "slow"]; // causes that end by themselves

let status, evidence;
const expanded = new Set();

export function showUnion(newStatus = status, newEvidence = evidence) {
  [status, evidence] = [newStatus, newEvidence];
  const by = Object.groupBy(status.servers, moodOf);
  show(byId("headline"), headline(by));
  show(byId("legend"), ranks.toReversed().map(name => h("li", {}, sign(name), h("b", {}, number((name === "unreachable" ? status.servers.filter(s => !s.reachable) : by[name])?.length ?? 0)), ` ${name}`)));
  show(byId("firms"), [...Map.groupBy(status.servers, s => s.firm)].map(firm));
  show(byId("voting"), `${status.council.voting} of ${status.council.councillors.length} vote, and a decision takes ${status.council.quorum}`);
  show(byId("council"), councilCard());
  show(byId("serving"), `${number(status.serving)} of ${number(status.shards)} serving`);
  show(byId("evidence"), evidenceList());
  show(byId("shards"), shardList());
  show(byId("servers"), serverTable());
}

const fullDisk = s => s.reachable && s.disk_free_bytes < diskLimit * s.disk_size_bytes;

function headline(by) {
  const servers = (list, what) => list?.length && (list.length === 1 ? `${list[0].name} is ${what}` : `${number(list.length)} servers are ${what}`);
  const stopped = status.shards - status.serving, {voting, quorum} = status.council;
  const stoppage = stopped && `${count(stopped, "shard does", "shards do")} not serve`, lasting = status.stopped.some(s => !passing.includes(s.cause));
  const grave = [lasting && stoppage, servers(by.exposed, "exposed"), voting < quorum && "the council has lost its quorum"].filter(Boolean);
  const news = [
    ...grave,
    !lasting && stoppage,
    voting === quorum && "the council is one failure from losing its quorum",
    servers(by.suspected, "suspected"),
    servers(by.unreachable, "unreachable"),
    status.audit_lag_s >= lagLimit && "the audit is over a minute behind",
    servers(status.servers.filter(fullDisk), "short of disk space"),
  ].filter(Boolean);
  const mood = grave.length ? "exposed" : news.length || status.warnings.length ? "suspected" : "trusted";
  const sentence = new Intl.ListFormat("en-GB").format(news.slice(0, 2)).replace(/^the/, "The");
  const size = `${count(status.servers.length, "server")} of ${count(new Set(status.servers.map(s => s.firm)).size, "firm")}, ${count(status.shards, "shard")}`;
  return h("div", {class: `banner ${mood}`}, sign(mood), h("div", {},
    h("h1", {tabindex: -1}, sentence || "Every server is trusted, and every shard serves"),
    h("p", {}, news.length > 2 ? `Also: ${news.slice(2).join("; ")}.` : `${size}.`,
      status.warnings.length ? ` See ${count(status.warnings.length, "warning")} under Council.` : "")));
}

// The tiles are a picture of the table below, which is how a keyboard gets there.
function firm([name, servers]) {
  const by = Object.groupBy(servers, moodOf), named = status.servers.length <= namedUpTo;
  const tally = ranks.filter(rank => by[rank]).map(rank => `${number(by[rank].length)} ${rank}`);
  const tile = s => h("span", {class: `tile ${moodOf(s)}`, title: `${s.name}: ${moodOf(s)}`, "data-filter": s.name},
    named ? [h("i", {}, signs[moodOf(s)]), s.name] : moodOf(s) !== "trusted" && signs[moodOf(s)]);
  return h("div", {class: "card firm"},
    h("div", {class: "bar"},
      h("h3", {}, name, name === status.firm && h("small", {}, " you")),
      h("span", {class: "dim"}, tally.slice(0, 2).join(", "))),
    h("div", {class: named ? "tiles named" : "tiles", role: "img", "aria-label": tally.join(", ")}, servers.map(tile)));
}

// few returns the first rows of a list, and the button for the rest.
function few(name, list, limit) {
  const all = expanded.has(name);
  const button = list.length > limit &&
    h("button", {type: "button", class: "more", "data-expand": name, "aria-expanded": all}, all ? "Show fewer" : `Show all ${number(list.length)}`);
  return [all ? list : list.slice(0, limit), button];
}

const serverButton = name => h("button", {type: "button", class: "link", "data-filter": name}, name);

function evidenceList() {
  if (!evidence.length) return h("p", {class: "empty"}, "There is none against any server.");
  const order = Object.keys(kinds), firms = new Map(status.servers.map(s => [s.name, s.firm]));
  const [rows, more] = few("evidence", evidence.toSorted((a, b) => order.indexOf(a.kind) - order.indexOf(b.kind)), 5);
  return [h("ul", {class: "rows"}, rows.map(e => h("li", {}, sign(kinds[e.kind][0]),
    h("span", {}, h("b", {}, e.server), firms.has(e.server) && h("span", {class: "dim"}, ` of ${firms.get(e.server)}`), " · ", storyLink(e, kinds[e.kind][1])),
    h("span", {class: "aside", title: e.id}, date(e.since))))), more];
}

function councilCard() {
  const state = m => m.voting ? ["trusted", "votes"] : m.reachable ? ["suspected", "does not vote"] : ["unreachable", "is unreachable"];
  const tile = (m, [mood, text]) => h("span", {class: `tile ${mood}`, title: `${m.name}, at height ${m.height}`}, h("i", {}, signs[mood]), `${m.firm} ${text}`);
  return [h("div", {class: "tiles named"}, status.council.councillors.map(m => tile(m, state(m)))), status.warnings.map(text => h("p", {}, text))];
}

// commands sets apart what a text has in backquotes.
const commands = text => text.split("`").map((part, i) => i % 2 ? h("code", {}, part) : part);

function shardList() {
  const groups = [
    ...[...Map.groupBy(status.stopped, s => s.cause)].map(([cause, list]) =>
      ({mood: passing.includes(cause) ? "suspected" : "exposed", title: causes[cause] ?? cause, list, say: s => commands(s.reason)})),
    {mood: "suspected", title: "Stand-ins", list: status.stand_ins, say: d => [serverButton(d.server), " stands in, without the records"]},
    {mood: "filling", title: "Filling", list: status.filling, say: d => [serverButton(d.server), " fetches what it lacks"]},
  ].filter(group => group.list.length);
  if (!groups.length) return h("p", {class: "empty"}, "None has stopped, and none has a stand-in.");
  // A long list of one kind must not hide that there are others.
  const limit = Math.ceil(4 / groups.length);
  const numbers = shards => `${shards.length > 1 ? "shards" : "shard"} ${shards.slice(0, 3).join(", ")}` +
    (shards.length > 3 ? ` and ${number(shards.length - 3)} more` : "");
  const needed = status.needed_amendment
    ? [h("p", {}, commands(`If no newer disk can be started, sign \`ledgerwatch charter amend union.json ${status.needed_amendment}\``))] : [];
  return groups.map(({mood, title, list, say}) => {
    const [rows, more] = few(title, list, list[0].reason ? 1 : limit);
    return h("div", {class: "group"},
      h("h3", {}, h("span", {class: `badge ${mood}`}, title), " ", count(new Set(list.flatMap(row => row.shards)).size, "shard")),
      h("ul", {class: "rows"}, rows.map(row => h("li", {},
        h("span", {}, say(row)),
        h("span", {class: "aside", title: `Shards ${row.shards.join(", ")}`}, numbers(row.shards))))),
      more);
  }).concat(needed);
}

function matching(servers) {
  const text = byId("filter").value.trim().toLowerCase(), words = s => [s.name, s.firm, moodOf(s), s.standing];
  const exact = servers.filter(s => words(s).includes(text)); // or s1 would be lost among s10 to s199
  return exact.length ? exact : servers.filter(s => words(s).some(word => word.includes(text)));
}

function serverTable() {
  const rank = s => 2 * ranks.indexOf(moodOf(s)) + (s.starting || s.filling || s.standing !== "active" || fullDisk(s) || s.audit_lag_s >= lagLimit ? 0 : 1);
  const [rows, more] = few("servers", matching(status.servers).sort((a, b) => rank(a) - rank(b)), 10);
  if (!rows.length) return h("p", {class: "empty"}, "No server, firm or state has that name.");
  const against = Map.groupBy(evidence.filter(e => e.kind !== "cleared"), e => e.server);
  const figure = (text, alarming) => h("td", {class: alarming ? "figure alarming" : "figure"}, text);
  const row = s => {
    const believed = s.reachable && s.state !== "exposed", item = against.get(s.name)?.[0];
    const notes = [
      item && storyLink(item, kinds[item.kind][1]), s.state !== "trusted" && !s.reachable && "Unreachable",
      {draining: "Draining", evicted: "Evicted"}[s.standing],
      believed && s.starting && "Waits for the council", s.filling > 0 && `Fills ${count(s.filling, "shard")}`, fullDisk(s) && "Disk nearly full",
    ].filter(Boolean);
    return h("tr", {}, h("th", {scope: "row"}, s.name), h("td", {}, s.firm), h("td", {}, sign(moodOf(s)), moodOf(s)),
      figure(number(s.seats)),
      believed ? [
        figure(number(s.leads)), figure(number(s.ops_s)), figure(`${tenths(s.audit_lag_s)} s`, s.audit_lag_s >= lagLimit),
        figure(bytes(s.log_bytes)), figure(s.disk_size_bytes ? bytes(s.disk_free_bytes) : "–", fullDisk(s)),
      ] : Array.from({length: 5}, () => figure("–")),
      h("td", {}, notes.map((note, i) => [i > 0 && " · ", note])));
  };
  const heads = (names, kind = "") => names.map(name => h("th", {scope: "col", class: kind}, name));
  return [h("div", {class: "scroll", tabindex: 0, role: "group", "aria-label": "Table of servers"}, h("table", {},
    h("thead", {}, h("tr", {}, heads(["Server", "Firm", "State"]), heads(["Seats", "Leads", "Operations/s", "Audit lag", "Ledgers", "Disk free"], "figure"), heads(["Notes"]))),
    h("tbody", {}, rows.map(row)))), more];
}

byId("filter").addEventListener("input", () => showUnion());
byId("union").addEventListener("click", event => {
  const {filter, expand} = event.target.closest("[data-filter], [data-expand]")?.dataset ?? {};
  if (filter) byId("filter").value = filter;
  if (expand && !expanded.delete(expand)) expanded.add(expand);
  if (filter || expand) showUnion();
  if (filter) byId("filter").focus();
});
