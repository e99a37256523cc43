// The utility at a glance.

const listedNotices = 100;
const severities = ['alarm', 'warning', 'note'];

/** @param {Summary} zone */
const gravity = zone => zone.attention.length > 0 ? severities.indexOf(zone.attention[0].severity) : severities.length;

/** @param {Utility} utility */
function figures({ zones, holds }) {
  const live = zones.filter(z => z.state === 'live');
  /** @type {(of: Summary[], count: (zone: Summary) => number | undefined) => number} */
  const sum = (of, count) => of.reduce((total, z) => total + (count(z) ?? 0), 0);
  /** @type {(name: string, value: number | undefined, rest: string, kind?: string | false) => Element} */
  const figure = (name, value, rest, kind) => html('div', { class: `figure ${kind || ''}` },
    html('b', {}, value === undefined ? '?' : number(value)), rest, html('div', { class: 'note' }, name));
  const silent = sum(live, z => z.relays_silent), ready = sum(zones, z => z.agents_ready), agents = sum(zones, z => z.agent_count);
  const metered = sum(live, z => z.relays_metered);
  const heard = zones.filter(z => z.holds !== undefined), stale = zones.length - live.length, never = zones.length - heard.length;
  const unknown = stale > 0 ? `; ${feeders(stale)} unknown` : '', anyLive = live.length > 0;
  return html('div', { class: 'figures' },
    figure('feeders live', live.length, ` of ${number(zones.length)}`, stale > 0 && 'alarm'),
    figure('agents ready', ready, ` of ${number(agents)}`, ready < agents && 'warning'),
    figure(`relays on leased groups${unknown}`, anyLive ? sum(live, z => z.relays_adapted) : undefined, ` of ${number(sum(live, z => z.relay_count))}`),
    figure(`relays silent${unknown}${metered > 0 ? `; ${number(metered)} metered, up to a minute behind` : ''}`, anyLive ? silent : undefined, '', silent > 0 && 'warning'),
    // A hold outlives an outage, so the last that was heard counts.
    figure(`holds${stale > never ? `; ${feeders(stale - never)} as last heard` : ''}${never > 0 ? `; ${feeders(never)} unknown` : ''}`,
      heard.length > 0 ? holds : undefined, ''));
}

/** @param {Summary} z */
const zoneNotice = z => html('tr', { 'data-key': z.name },
  html('td', {}, chip(z.attention[0].severity, z.attention[0].severity)),
  html('td', {}, html('a', { href: linkTo(z.name) }, z.name)),
  html('td', {}, z.attention.map(notice => notice.text).join('; '), z.state !== 'live' && ` (for ${age(z.age_s)})`));

/** @param {Utility} utility */
function attention({ zones, attention: ofMachines }) {
  const troubled = zones.filter(z => z.attention.length > 0).sort((a, b) => gravity(a) - gravity(b));
  if (troubled.length + ofMachines.length === 0) return html('p', { class: 'verdict true' }, 'Nothing needs attention.');
  // The gravest come first, and among those a feeder's protection comes before a machine.
  const rows = severities.map(severity => [
    troubled.slice(0, listedNotices).filter(z => z.attention[0].severity === severity).map(zoneNotice),
    ofMachines.filter(notice => notice.severity === severity).map(machineNotice)]);
  return panel(`Needs attention (${number(troubled.length + ofMachines.length)})`,
    html('div', { id: 'attention' }, html('table', {}, rows)),
    troubled.length > listedNotices && html('p', { class: 'note' }, `${number(troubled.length - listedNotices)} more are marked below.`));
}

/** @param {Summary} zone */
function tile(zone) {
  const live = zone.state === 'live';
  return html('a', {
    href: linkTo(zone.name), class: `tile ${severities[gravity(zone)] ?? ''} ${!live ? 'old' : zone.mode === 'normal' ? '' : 'moded'}`,
    style: `--adapted:${percent(live ? (zone.relays_adapted ?? 0) / zone.relay_count || 0 : 0)}`,
    title: [zone.name, modeText(zone), ...zone.metered_age_s ? [`metered: read up to ${age(zone.metered_age_s)} ago`] : [], ...zone.attention.map(notice => notice.text)].join('\n'),
  }, html('b', {}, zone.name), html('span', {}, live && (zone.change || zone.shortfalls || zone.mode !== 'normal') ? modeText(zone) : live ? `normal, ${zone.relays_adapted} of ${zone.relay_count} leased`
    : zone.state === 'unbegun' ? 'not begun' : zone.epoch === null ? 'not heard yet' : `stale for ${age(zone.age_s)}`));
}

/** @param {Found['found'][0]} thing */
const foundLink = ({ kind, name, zone }) => kind === 'zone' ? linkTo(name) : zone && linkTo(zone, { [kind === 'relay' ? kind : 'site']: name });

/**
 * Goes to the thing of that name, or else to the first that is found.
 * @param {string} q
 */
async function goToFound(q) {
  /** @type {Found} */
  const { found } = await request(['search'], { q }).catch(() => ({ found: [] }));
  const link = [...found.filter(thing => thing.name.toLowerCase() === q.toLowerCase()), ...found].map(foundLink).find(link => link);
  if (link) location.hash = link;
}

/** @param {Found} found */
function foundList({ found, more }) {
  const things = found.filter(thing => thing.kind !== 'zone');
  return things.length > 0 && panel('Relays, sites and transfers', html('div', { id: 'found', class: 'bar' }, things.map(({ kind, name, zone }) =>
    zone ? html('a', { class: 'chip', href: foundLink({ kind, name, zone }) }, `${name} (${kind})`) : chip('', `${name} (in no zone)`)),
  more > 0 && html('span', { class: 'note' }, `and ${number(more)} more`)));
}

/**
 * @param {Utility} utility
 * @param {string} search
 * @param {Found | undefined} found
 * @param {Child} events
 */
function overview(utility, search, found, events) {
  const { zones } = utility;
  /** @type {Map<string, Summary[]>} */
  const substations = new Map();
  for (const zone of zones.filter(z => `${z.name}\n${z.substation}`.toLowerCase().includes(search.toLowerCase()))) {
    substations.set(zone.substation, [...substations.get(zone.substation) ?? [], zone]);
  }
  return [figures(utility), html('div', { class: 'columns' },
    html('div', {}, html('div', {}, search && found && foundList(found)), html('div', {}, modeSummary([...substations.values()].flat())), html('div', {}, attention(utility)),
      html('div', {}, standingPanel(zones, true, listedNotices)),
      panel(['Feeders', html('span', { class: 'note' }, 'the bar is the share of relays on leased groups')],
        substations.size === 0 && html('p', { class: 'note' }, 'No feeder or substation has that in its name.'),
        html('div', { class: `map ${[...substations.values()].flat().length > 48 ? 'dense' : ''}` }, [...substations].map(([name, feeders]) =>
          html('div', { class: 'substation' }, html('span', {}, name), feeders.map(tile)))))),
    events)];
}
