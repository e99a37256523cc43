// The utility at a glance.

const listedNotices = 100;
const severities = ['alarm', 'warning', 'note'];

/** @param {Summary} zone */
const gravity = zone => zone.attention.length > 0 ? severities.indexOf(zone.attention[0].severity) : severities.length;

/** @param {Summary[]} zones */
function figures(zones) {
  const live = zones.filter(z => z.state === 'live');
  /** @type {(of: Summary[], count: (zone: Summary) => number) => number} */
  const sum = (of, count) => of.reduce((total, z) => total + count(z), 0);
  /** @type {(name: string, value: number, whole?: number, kind?: string | false) => Element} */
  const figure = (name, value, whole, kind) => html('div', { class: `figure ${kind || ''}` },
    html('b', {}, number(value)), whole !== undefined && ` of ${number(whole)}`, html('div', { class: 'note' }, name));
  const silent = sum(live, z => z.relays_silent), ready = sum(zones, z => z.agents_ready), agents = sum(zones, z => z.agent_count);
  return html('div', { class: 'figures' },
    figure('feeders live', live.length, zones.length, live.length < zones.length && 'alarm'),
    figure('agents ready', ready, agents, ready < agents && 'warning'),
    figure('relays faster than their default', sum(live, z => z.relays_adapted), sum(zones, z => z.relay_count)),
    figure('relays silent', silent, undefined, silent > 0 && 'warning'),
    figure('holds', sum(live, z => z.holds)));
}

/** @param {Summary[]} zones */
function attention(zones) {
  const troubled = zones.filter(z => z.attention.length > 0).sort((a, b) => gravity(a) - gravity(b));
  if (troubled.length === 0) return html('p', { class: 'verdict true' }, 'Nothing needs attention.');
  return panel(`Needs attention (${number(troubled.length)})`,
    html('div', { id: 'attention' }, html('table', {}, troubled.slice(0, listedNotices).map(z => html('tr', { 'data-key': z.name },
      html('td', {}, chip(z.attention[0].severity, z.attention[0].severity)),
      html('td', {}, html('a', { href: linkTo(z.name) }, z.name)),
      html('td', {}, z.attention.map(notice => notice.text).join('; '), z.state !== 'live' && ` (for ${age(z.age_s)})`))))),
    troubled.length > listedNotices && html('p', { class: 'note' }, `${number(troubled.length - listedNotices)} more are marked below.`));
}

/** @param {Summary} zone */
function tile(zone) {
  const live = zone.state === 'live';
  return html('a', {
    href: linkTo(zone.name), class: `tile ${severities[gravity(zone)] ?? ''} ${live ? '' : 'old'}`,
    style: `--adapted:${percent(live ? zone.relays_adapted / zone.relay_count || 0 : 0)}`,
    title: [zone.name, ...zone.attention.map(notice => notice.text)].join('\n'),
  }, html('b', {}, zone.name), html('span', {}, live ? `${zone.relays_adapted} of ${zone.relay_count} fast · epoch ${zone.epoch}` : `stale for ${age(zone.age_s)}`));
}

/**
 * @param {Summary[]} zones
 * @param {string} search
 * @param {Child} events
 */
function overview(zones, search, events) {
  /** @type {Map<string, Summary[]>} */
  const substations = new Map();
  for (const zone of zones.filter(z => `${z.name}\n${z.substation}`.toLowerCase().includes(search.toLowerCase()))) {
    substations.set(zone.substation, [...substations.get(zone.substation) ?? [], zone]);
  }
  return [figures(zones), html('div', { class: 'columns' },
    html('div', {}, html('div', {}, attention(zones)),
      panel(['Feeders', html('span', { class: 'note' }, 'the bar is the share of relays that are faster than their default')],
        substations.size === 0 && html('p', { class: 'note' }, 'No feeder or substation has that in its name.'),
        html('div', { class: `map ${[...substations.values()].flat().length > 48 ? 'dense' : ''}` }, [...substations].map(([name, feeders]) =>
          html('div', { class: 'substation' }, html('span', {}, name), feeders.map(tile)))))),
    events)];
}
