// What came of each order. The words are the API's. Each has its time, and gives way to the present facts once its own have changed.

/** @type {Outcome[]} */
let outcomes = JSON.parse(sessionStorage.getItem('outcomes') ?? '[]').map(/** @param {Outcome} o */ o => o.state === 'waiting'
  ? { ...o, state: 'failed', verdict: 'NOT KNOWN', text: 'the page was reloaded before the answer came; it may have taken effect, or may yet' } : { ...o, unsure: true });

/**
 * Those that a reload must not hide are kept with the token.
 * @param {Outcome[]} list
 */
function setOutcomes(list) {
  outcomes = list;
  sessionStorage.setItem('outcomes', JSON.stringify(list.filter(o => o.state === 'waiting' || o.state === 'failed')));
  draw();
}

/** @type {(what: string, fields: Pick<Outcome, 'state' | 'text' | 'verdict'>) => Outcome} */
const newOutcome = (what, fields) => ({ what, key: crypto.getRandomValues(new Uint32Array(1))[0], at: new Date().toISOString(), ...fields });

/** @type {(failure: unknown, stands: boolean) => Pick<Outcome, 'state' | 'text' | 'verdict'>} */
function failed(failure, stands) {
  if (!(failure instanceof Refusal)) return { state: 'failed', verdict: 'NOT CONFIRMED', text: 'the API did not answer; it may yet take effect' };
  const saved = stands && failure.zones.length > 0 && failure.zones.every(z => z.epoch);
  const verdict = failure.status >= 500 ? saved ? 'SAVED, BUT NOT MET' : 'NOT CONFIRMED' : failure.code === 'superseded' ? 'SUPERSEDED' : failure.code === 'falls_short' ? 'FALLS SHORT'
    : failure.zones.some(z => ['finished', 'scheduled'].includes(z.outcome)) ? 'PARTLY REFUSED' : 'REFUSED';
  return { state: 'failed', verdict, text: failure.message };
}

/**
 * Gives an order. Its outcome stays until it is dismissed, unless it is a plain success and another order follows.
 * @param {string} what
 * @param {(answer: any) => [Outcome['state'], string]} describe
 * @param {Facts | undefined} facts
 * @param {Parameters<typeof request>} call
 */
async function order(what, describe, facts, ...call) {
  const outcome = newOutcome(what, { state: 'waiting', text: 'waiting' }), answering = request(...call);
  const [path, , method] = call, gives = method === 'PUT';
  setOutcomes([...outcomes.filter(o => o.state !== 'done'), outcome]);
  poll();
  /** @type {unknown} */
  let answer;
  try {
    [outcome.state, outcome.text] = describe(answer = await answering);
  } catch (failure) {
    Object.assign(outcome, failed(failure, path[0] === 'orders'));
  }
  const repeat = () => {
    outcomes = outcomes.filter(o => o !== outcome);
    order(what, describe, facts, ...call);
  };
  Object.assign(outcome, { at: new Date().toISOString(), check: facts && (() => facts(answer)), repeat, holds: gives && (path[2] === 'hold' || path[0] === 'abnormal'), afterPoll: now.polls });
  setOutcomes(outcomes);
}

/**
 * Compares each outcome with how things stand, after a poll that began later than its answer came.
 * @param {number} turn
 */
function checkOutcomes(turn) {
  for (const o of outcomes.filter(o => (!o.past || o.present) && !o.checking && turn > (o.afterPoll ?? turn))) {
    o.checking = true;
    o.check?.().catch(() => undefined).then(facts => {
      o.checking = false;
      o.unsure = !facts;
      o.present = facts?.present ?? o.present;
      // A failure may be about the very silence, so for that its end is a change.
      if (!facts && o.state !== 'failed') return;
      const detail = JSON.stringify(facts?.detail ?? null);
      const lost = o.verdict === 'NOT CONFIRMED' && facts?.present?.lost;
      o.past ||= facts?.contradict || lost || detail !== (o.detail ??= detail);
    });
  }
}

/** @param {Outcome} o */
function outcomeText(o) {
  const then = `${o.verdict ?? 'answered'} at the time.`;
  if (o.past && !o.present) return `${then} NO LONGER CURRENT: go by the page below`;
  if (o.past && o.present) {
    // One that has come through a reload has lost its check.
    const heading = !o.check || o.unsure || isStale() ? 'NOT KNOWN TO BE CURRENT' : o.present.met || o.state === 'failed' ? 'NOW' : 'NO LONGER CURRENT';
    return `${then} ${heading}: ${o.present.text}`;
  }
  const unsure = o.check ? o.state !== 'failed' && (o.unsure || isStale()) : o.unsure;
  return [unsure && 'NOT KNOWN TO BE CURRENT', o.verdict, o.text].filter(part => part).join(': ');
}

/**
 * A failure that has not been made good stays red.
 * @param {Outcome} o
 */
const isUnmet = o => o.state === 'failed' && o.present?.met === false;

/**
 * A hold that is not confirmed must be repeated with its id, which only the page has.
 * @param {Outcome} o
 */
const needsRepeat = o => o.past ? isUnmet(o) && o.present?.lost : o.holds && o.verdict === 'NOT CONFIRMED';

// One that is still waited for cannot be dismissed, or its failure would never be seen.
function outcomeList() {
  return outcomes.map(o => html('p', { class: `outcome ${o.state} ${o.past && !isUnmet(o) ? 'past' : ''}`, 'data-key': o.key },
    html('span', {}, html('time', { datetime: o.at }, clock(o.at).slice(0, -4)), ` ${o.what}: ${inLocalTime(outcomeText(o))}`),
    needsRepeat(o) && o.repeat && html('button', { onclick: o.repeat, 'aria-label': `Repeat: ${o.what}` }, 'Repeat it'),
    o.state !== 'waiting' && html('button', { onclick: () => setOutcomes(outcomes.filter(other => other !== o)) }, 'Dismiss')));
}

/** @type {<T extends Summary>(zone: T) => T} */
function current(zone) {
  if (zone.state !== 'live') throw new Error(`${zone.name} is not live`);
  return zone;
}

/** @type {(name: string) => Promise<Zone>} */
const currentZone = async name => current(now.watch?.zone.name === name ? now.watch.zone : await request(['zones', name], look));

/** @type {() => Promise<Utility>} */
const currentUtility = async () => !now.watch && now.utility || request(['utility'], look);

/** @type {(zone: Zone, thing: string, holds: Hold[], id: string, answer: Holding | undefined) => Present} */
function holdNow(zone, thing, holds, id, answer) {
  const others = holds.filter(h => h.id !== id).map(holder).join(', ');
  if (!holds.some(h => h.id === id)) {
    return { met: false, lost: !answer, text: others ? `your hold does NOT stand; ${thing} is held only by ${others}` : `${thing} is NOT held` };
  }
  const unconfirmed = zone.relays.filter(r => answer?.unconfirmed.includes(r.name) && (r.stale || r.local || r.group !== r.assigned)).map(r => r.name);
  const closed = zone.sites.filter(s => (s.connected || s.position === 'away') && answer?.closed?.includes(s.name)).map(s => s.name);
  // Only a repeat of the hold shows that a switch has heard of it since.
  const unheard = zone.sites.filter(s => answer?.unconfirmed.includes(s.name)).map(s => s.name);
  return {
    met: unconfirmed.length + unheard.length === 0,
    text: ['your hold stands', others && `beside that of ${others}`, unconfirmed.length > 0 && `but ${unconfirmed.join(', ')} is not known to be on its default`,
      unheard.length > 0 && `but ${unheard.join(', ')} had not answered, and MAY HAVE CLOSED or may still close`,
      closed.length > 0 && `but ${closed.join(', ')} may still be in force`].filter(part => part).join(', '),
  };
}

/**
 * The holds on a thing and, if the answer could not confirm some relays, how those stand. placed is the id of a hold that the order asked for.
 * @type {(feeder: string, on: {relay?: string, site?: string}, placed?: string) => Facts}
 */
const holdFacts = (feeder, on, placed) => async (/** @type {Holding | undefined} */ answer) => {
  const zone = await currentZone(feeder), holds = zone.hold_list.filter(h => h.relay === on.relay && h.site === on.site), ids = holds.map(h => h.id);
  const present = placed === undefined ? undefined : holdNow(zone, on.relay ?? on.site ?? feeder, holds, placed, answer);
  const changed = answer && (answer.hold_list.some(h => !ids.includes(h.id)) || ids.length > answer.hold_list.length);
  const madeGood = present?.met && (!answer || answer.unconfirmed.length > 0);
  return {
    contradict: changed || madeGood,
    detail: [ids, zone.abnormal?.map(d => d.id), zone.relays.filter(r => answer?.unconfirmed.includes(r.name)).map(r => [r.group, r.stale, r.local, r.astray])],
    present,
  };
};

/** @type {(path: string[]) => Facts} */
const switchFacts = path => async (/** @type {Standing | undefined} */ answer) => {
  /** @param {Standing} s */
  const stands = s => String([s.connected, s.permitted, s.position]);
  const detail = stands(await request(path, look));
  return { contradict: answer && stands(answer) !== detail, detail };
};

/** @type {(mode: string, zones: Summary[]) => Present} */
function modeNow(mode, zones) {
  const missing = zones.filter(z => z.state !== 'live' || z.mode !== mode || z.change || z.relays_local || z.relays_silent);
  const since = zones.some(z => z.relays_metered) ? '; relays on metered links are read once a minute' : '';
  if (missing.length === 0) return { met: true, text: `${zones.length === 1 ? `${zones[0].name} is` : `all ${number(zones.length)} are`} now in ${mode}${since}` };
  /** @param {Summary} z */
  const instead = z => z.state !== 'live' ? 'not known' : [modeText(z), ...z.shortfalls?.map(s => s.text) ?? [],
    ...z.change?.waits_for.filter(w => w.why).map(w => `${w.name} ${w.why}`) ?? [], z.relays_local && 'a person has a relay', z.relays_silent && 'a relay is silent'].filter(part => part).join('; ');
  return { met: false, text: [`${zones.length - missing.length} of ${zones.length} are in ${mode}`, ...missing.map(z => `${z.name}: ${instead(z)}`)].join('. ') };
}

/** @type {(mode: string, names: string[]) => Facts} */
const modeFacts = (mode, names) => async (/** @type {Ordering | undefined} */ answer) => {
  const utility = names.length === 1 ? undefined : await currentUtility(), wanted = new Set(names);
  const zones = utility?.zones.filter(z => wanted.has(z.name)) ?? [await currentZone(names[0])], present = modeNow(mode, zones);
  const achieved = new Map(answer?.zones.map(z => [z.zone, z.achieved]));
  if (answer) zones.forEach(current);
  return {
    contradict: answer ? zones.some(z => z.change || z.mode !== achieved.get(z.name)) : present.met,
    detail: zones.map(z => z.state === 'live' &&
      [z.change?.to ?? z.mode, z.change?.waits_for.filter(w => w.why).map(w => w.name), z.shortfalls, z.bypassed, z.relays_local, z.relays_astray]),
    present,
  };
};

/** @type {(feeder: string, relay: string) => Facts} */
const bypassFacts = (feeder, relay) => async (/** @type {{out: boolean} | undefined} */ answer) => {
  const zone = await currentZone(feeder), out = zone.bypassed === relay, r = zone.relays.find(r => r.name === relay);
  const unset = answer && !answer.out && (r?.local || r?.stale);
  return { contradict: answer && answer.out !== out || unset, detail: out };
};
