// The page's lifecycle. The URL's fragment holds the selection, so a link can be shared.
import { fetchOptional, getToken, Poll, setToken } from "./api.js";
import { followArtifact, followArtifacts } from "./artifacts.js";
import { createElement, getElement, setChildren, setText } from "./dom.js";
import { followMember } from "./member.js";
import { MessageView } from "./message.js";
import { followMessages } from "./messages.js";
import { renderSites } from "./sites.js";
import { followZones } from "./zones.js";

const sitesIntervalMillis = 2000;

// session lasts while the page is visible and has a token, zoneView while the site is unchanged too, and view while the whole selection is.
let session = new AbortController();
let zoneView = new AbortController();
let zoneViewSite;
// shownSelection is the one that the form and the focus reflect. It outlasts a session, and with it half-typed text.
let shownSelection = {};
let view = new AbortController();
let sites = null;

const getSelection = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

function select(selection) {
  location.hash = new URLSearchParams(Object.entries(selection).filter(([, value]) => value)).toString();
}

const replaceSite = (site) => location.replace(`#${new URLSearchParams({ ...getSelection(), site })}`);

// A browser delays the timers of a hidden page, so such a page stops and shows its data as unknown.
function restartSession() {
  stopSession();
  const hasToken = getToken() !== null;
  getElement("sign-in").hidden = hasToken;
  getElement("fleet").hidden = getElement("member-finder").hidden = getElement("sign-out").hidden = !hasToken;
  if (!hasToken) getElement("token").focus();
  if (!hasToken || document.hidden) return;
  session = new AbortController();
  sites = new Poll("sites", sitesIntervalMillis, session.signal, renderFleet);
  restartView();
}

function stopSession() {
  session.abort();
  zoneView.abort();
  view.abort();
  setText("connection", "");
  for (const id of ["sites-panel", "messages", "delivery-data"]) getElement(id).classList.add("stale");
}

function renderFleet() {
  const { site } = getSelection();
  if (!site && sites.value?.sites.length > 0) replaceSite(sites.value.sites[0].name);
  renderSites(sites, site);
  getElement("connection").classList.toggle("bad", !sites.isFresh());
  setText("connection", sites.isFresh() ? `Live from ${location.host}` : `Not live. ${sites.error || "The gateway does not answer."} Try another gateway.`);
}

function restartView() {
  view.abort();
  if (session.signal.aborted) return;
  view = new AbortController();
  const selection = getSelection();
  const { site, message, member, artifact, target, sender = "", pending } = selection;
  // Each of these keys is also the ID of its article.
  const detailKeys = ["message", "member", "artifact"];
  for (const key of detailKeys) getElement(key).hidden = !selection[key];
  getElement("no-selection").hidden = detailKeys.some((key) => selection[key]);
  if (sites.value) renderFleet();
  if (site) {
    if (sender !== shownSelection.sender || message !== shownSelection.message) getElement("message-search").value = sender;
    getElement("pending-only").checked = Boolean(pending);
    if (zoneView.signal.aborted || site !== zoneViewSite) restartZoneView(site);
    followMessages({ site, ...(sender && { sender }), ...(pending && { pending }) }, message, view.signal);
    followArtifacts(site, artifact, view.signal);
  }
  if (member) followMember(member, view.signal, (home) => home === getSelection().site || replaceSite(home));
  if (artifact) followArtifact(artifact, view.signal);
  if (message) {
    const getZones = (name) => sites.value?.sites.find((candidate) => candidate.name === name)?.zones;
    new MessageView({ id: message, targetSite: target, getZones }, view.signal);
  }
  // On a narrow screen the details are far from the list.
  for (const key of detailKeys) if (selection[key] && selection[key] !== shownSelection[key]) getElement(key).focus();
  shownSelection = { sender, message, member, artifact };
}

function restartZoneView(site) {
  zoneView.abort();
  [zoneView, zoneViewSite] = [new AbortController(), site];
  followZones(site, zoneView.signal);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  getElement("token").value = "";
  if (/^[!-~]+$/.test(token)) setToken(token);
  else setText("sign-in-error", "A token is one word of ASCII characters. Copy it again.");
});
getElement("sign-out").addEventListener("click", () => {
  setToken(null);
  location.reload();
});
getElement("member-finder").addEventListener("submit", (event) => {
  event.preventDefault();
  select({ site: getSelection().site, member: getElement("member-search").value.trim() });
  event.target.reset();
});
// The suggestions are the members of the selected site. Those of other sites are found by their whole name.
getElement("member-search").addEventListener("focus", async () => {
  const list = await fetchOptional(`members?${new URLSearchParams({ selector: `site=${getSelection().site}` })}`);
  setChildren("member-names", (list?.members ?? []).map(({ name }) => createElement("option", { value: name })));
});
getElement("message-filter").addEventListener("submit", async (event) => {
  event.preventDefault();
  const search = getElement("message-search").value.trim();
  const { site, pending } = getSelection();
  if (search.includes("~")) select({ site: search.split("~")[0], message: search });
  // For the name of a device, an empty list of messages would read as "it lacks nothing".
  else if (search && await fetchOptional(`members/${encodeURIComponent(search)}`)) select({ site, member: search });
  else if (search.includes("/")) select({ site: search.split("/")[0], sender: search, pending });
  else select({ site, sender: search && `${site}/${search}`, pending });
});
getElement("pending-only").addEventListener("change", (event) => select({ ...getSelection(), pending: event.target.checked }));
getElement("target-site").addEventListener("change", (event) => select({ ...getSelection(), target: event.target.value }));
addEventListener("tokenchange", (event) => {
  setText("sign-in-error", event.detail);
  restartSession();
});
addEventListener("hashchange", restartView);
document.addEventListener("visibilitychange", restartSession);
document.addEventListener("freeze", stopSession);
document.addEventListener("resume", restartSession);
restartSession();
