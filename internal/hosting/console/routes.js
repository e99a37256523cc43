// Where a feeder's sections get their power, as its transfers and islands stand.

/**
 * state is home, asked (for, with nothing known to have moved), open (at both ends), away or unknown.
 * read says that switchgear shows it. Otherwise it is what an operator has asked for and been permitted.
 * @typedef {Rerouting & {state: Switch['route'], read: boolean}} Route
 */

/**
 * The API says how each stands. A switch's own node can only add that it does not know.
 * @type {(watch: Watch) => Route[]}
 */
const routesOf = ({ zone, feeder, ties }) => feeder.reroutings.map(r => ({
  ...r, read: ties.get(r.name)?.driven ?? false,
  state: ties.has(r.name) && !ties.get(r.name)?.known ? 'unknown' : zone.transfers.find(s => s.name === r.name)?.route ?? 'home',
}));

/** @type {(route: Route) => string} */
const sourceName = route => route.to ?? `the battery of ${route.name}`;

/**
 * How a relay's section is drawn. The nearest open line above it decides, unless a closed tie feeds it past one that is only open.
 * @type {(routes: Route[], relay: number) => Pick<DrawnRelay, 'open' | 'split' | 'supply'>}
 */
function supplyOf(routes, relay) {
  const parted = routes.filter(r => r.state === 'open' || r.state === 'away'), here = parted.filter(r => r.opens === relay);
  const above = routes.filter(r => r.beyond.includes(relay)).sort((a, b) => a.beyond.length - b.beyond.length);
  const cut = above.find(r => parted.includes(r)), fed = above.find(r => r.state === 'away' && r.line === cut?.line);
  const marks = { open: here.some(r => r.at_relay), split: here.some(r => !r.at_relay) };
  if (fed) return { ...marks, supply: { colour: fed.to ? colours.backup : colours.good, text: `fed from ${sourceName(fed)}` } };
  if (cut) return { ...marks, supply: { colour: '#98a1ac', dashed: true, text: 'cut off from its substation, and may still be live' } };
  if (above.some(r => r.state === 'unknown')) return { ...marks, supply: { colour: '#c98a00', dashed: true, text: 'its source is not known' } };
  return marks;
}

/** @type {(routes: Route[], transfers: string[]) => string} */
function tieState(routes, transfers) {
  const states = routes.filter(r => r.to && transfers.includes(r.name)).map(r => r.state);
  return states.includes('away') ? 'closed' : states.includes('unknown') ? 'unknown' : states.includes('asked') ? 'asked-for' : states.includes('open') ? 'open' : '';
}

/** @type {(route: Route, feeder: Feeder) => string | undefined} */
function routeText(route, feeder) {
  const { name, from, to, line, opens, at_relay: atRelay, tie_relay: tieRelay, read } = route;
  const place = opens < 0 ? `line ${line} of ${from}` : atRelay ? `the line of ${feeder.relays[opens].name}` : `line ${line}, in the section of ${feeder.relays[opens].name},`;
  const supplied = `what lies beyond it is fed from ${sourceName(route)}${tieRelay ? `, through ${tieRelay} on the tie` : ''}${opens < 0 ? `. Those sections are drawn on the page of ${from}` : ''}`;
  switch (route.state) {
    case 'away': return `${name} ${read ? 'is in force' : 'counts as in force, though nothing reads its switches'}: ${place} is open, and ${supplied}.`;
    case 'open': return `${name} ${read ? 'is open' : 'counts as open, though nothing reads its switches'}: ${place} is open, and ${to ? 'the tie is not closed' : 'the island has not formed'}. The lines beyond may still be live.`;
    case 'asked': return `${name} is asked for, and is not in force.`;
    case 'unknown': return `The position of ${name} is not known, so ${place} may be open, and what lies beyond may be fed from ${sourceName(route)}.`;
    default: return undefined;
  }
}

/** @param {Watch} watch */
const routeNotes = watch => html('div', { id: 'routes' },
  watch.zone.abnormal && html('p', { class: 'verdict' }, 'The feeder is declared abnormal. This shows its lines as the plan has them, and not as they are switched.'),
  routesOf(watch).flatMap(route => routeText(route, watch.feeder) ?? []).map(text => html('p', {}, text)));
