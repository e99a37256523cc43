// What came of each order. The words are the API's. Each has its time, and is withdrawn once its facts have changed.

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

/** @type {(failure: unknown) => Pick<Outcome, 'state' | 'text' | 'verdict'>} */
function failed(failure) {
  if (!(failure instanceof Refusal)) return { state: 'failed', verdict: 'NOT CONFIRMED', text: 'the API did not answer; it may yet take effect' };
  const verdict = failure.status >= 500 ? 'NOT CONFIRMED' : failure.code === 'superseded' ? 'SUPERSEDED'
    : failure.zones.some(z => z.outcome === 'finished') ? 'PARTLY REFUSED' : 'REFUSED';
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
  setOutcomes([...outcomes.filter(o => o.state !== 'done'), outcome]);
  poll();
  /** @type {unknown} */
  let answer;
  try {
    [outcome.state, outcome.text] = describe(answer = await answering);
  } catch (failure) {
    Object.assign(outcome, failed(failure));
  }
  Object.assign(outcome, { at: new Date().toISOString(), check: facts && (() => facts(answer)), afterPoll: now.polls });
  setOutcomes(outcomes);
}

/**
 * Compares each outcome with how things stand, after a poll that began later than its answer came.
 * @param {number} turn
 */
function checkOutcomes(turn) {
  for (const o of outcomes.filter(o => !o.past && !o.checking && turn > (o.afterPoll ?? turn))) {
    o.checking = true;
    o.check?.().catch(() => undefined).then(facts => {
      o.checking = false;
      o.unsure = !facts;
      // A failure may be about the very silence, so for that its end is a change.
      if (!facts && o.state !== 'failed') return;
      const detail = JSON.stringify(facts?.detail ?? null);
      o.past = facts?.contradict || detail !== (o.detail ??= detail);
    });
  }
}

/** @param {Outcome} o */
function outcomeText(o) {
  if (o.past) return `${o.verdict ?? 'answered'} at the time. NO LONGER CURRENT: go by the page below`;
  // One that has come through a reload has lost its check.
  const unsure = o.check ? o.state !== 'failed' && (o.unsure || isStale()) : o.unsure;
  return [unsure && 'NOT KNOWN TO BE CURRENT', o.verdict, o.text].filter(part => part).join(': ');
}

// One that is still waited for cannot be dismissed, or its failure would never be seen.
function outcomeList() {
  return outcomes.map(o => html('p', { class: `outcome ${o.state} ${o.past ? 'past' : ''}`, 'data-key': o.key },
    html('span', {}, html('time', { datetime: o.at }, clock(o.at).slice(0, -4)), ` ${o.what}: ${outcomeText(o)}`),
    o.state !== 'waiting' && html('button', { onclick: () => setOutcomes(outcomes.filter(other => other !== o)) }, 'Dismiss')));
}

/** @type {<T extends Summary>(zone: T) => T} */
function current(zone) {
  if (zone.state !== 'live') throw new Error(`${zone.name} is not live`);
  return zone;
}

/** @type {(name: string) => Promise<Zone>} */
const currentZone = async name => current(now.watch?.zone.name === name ? now.watch.zone : await request(['zones', name], look));

/**
 * The holds on a thing and, if the answer could not confirm some relays, how those stand.
 * @type {(feeder: string, on: {relay?: string, site?: string}) => Facts}
 */
const holdFacts = (feeder, on) => async (/** @type {Holding | undefined} */ answer) => {
  const zone = await currentZone(feeder), ids = zone.hold_list.filter(h => h.relay === on.relay && h.site === on.site).map(h => h.id);
  return {
    contradict: answer?.hold_list.some(h => !ids.includes(h.id)) || ids.length > (answer?.hold_list.length ?? ids.length),
    detail: [ids, zone.relays.filter(r => answer?.unconfirmed.includes(r.name)).map(r => [r.group, r.stale, r.local, r.astray])],
  };
};

/** @type {(path: string[]) => Facts} */
const switchFacts = path => async (/** @type {Standing | undefined} */ answer) => {
  /** @param {Standing} s */
  const stands = s => String([s.connected, s.permitted, s.position]);
  const detail = stands(await request(path, look));
  return { contradict: answer && stands(answer) !== detail, detail };
};

/** @type {(mode: string, names: string[]) => Facts} */
const modeFacts = (mode, names) => async answer => {
  /** @type {Utility | undefined} */
  const utility = names.length === 1 ? undefined : now.watch ? await request(['utility'], look) : now.utility, wanted = new Set(names);
  const zones = utility?.zones.filter(z => wanted.has(z.name)) ?? [await currentZone(names[0])];
  const there = zones.every(z => z.state === 'live' && z.mode === mode && !z.change);
  if (answer) zones.forEach(current);
  return {
    contradict: answer ? !there : there && zones.every(z => !z.relays_local && !z.relays_astray),
    detail: zones.map(z => z.state === 'live' && [z.change?.to ?? z.mode, z.change?.waits_for.filter(w => w.why).map(w => w.name), z.bypassed, z.relays_local, z.relays_astray]),
  };
};

/** @type {(feeder: string, relay: string) => Facts} */
const bypassFacts = (feeder, relay) => async (/** @type {{out: boolean} | undefined} */ answer) => {
  const zone = await currentZone(feeder), out = zone.bypassed === relay, r = zone.relays.find(r => r.name === relay);
  const unset = answer && !answer.out && (r?.local || r?.stale);
  return { contradict: answer && answer.out !== out || unset, detail: out };
};
