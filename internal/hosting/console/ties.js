// The hand-operated ties whose nodes have restarted, and wait for their positions.

const tiesLink = '#ties', tiesAtOnce = 4, listedTies = 500;

/**
 * It asks every tie's node, so it is read when the page is opened, and not at each poll.
 * @type {{answer: Child, ties?: Ties, readAt?: string}}
 */
let shownTies = { answer: undefined };

function readTies() {
  const shown = shownTies = /** @type {typeof shownTies} */({ answer: 'Asking each tie…' });
  showAnswer(shown, async () => {
    Object.assign(shown, { ties: await request(['ties'], { wait: orderWait }, 'GET', undefined, orderTimeoutMs), readAt: clock(new Date().toISOString()) });
    return undefined;
  });
}

/** @param {HTMLFormElement} filled */
async function givePositions(filled) {
  const chosen = [...new FormData(filled)].filter(([, position]) => position), away = chosen.filter(([, position]) => position === 'away').map(([name]) => name);
  if (chosen.length === 0) return;
  const what = `Give the positions of ${chosen.length === 1 ? chosen[0][0] : `${number(chosen.length)} ties`}`;
  const form = await confirmOrder(what, `In their normal position: ${number(chosen.length - away.length)}. Closed: ${away.join(', ') || 'none'}. Each must be known to stand so now.`);
  if (!form) return;
  const outcome = newOutcome(what, { state: 'waiting', text: 'waiting' });
  /** @type {string[]} */
  const failures = [];
  setOutcomes([...outcomes, outcome]);
  // A closed tie is taken only once the others of its feeders are known.
  for (const position of ['home', 'away']) {
    const left = chosen.filter(tie => tie[1] === position).map(([name]) => name);
    await Promise.all(Array.from({ length: tiesAtOnce }, async () => {
      for (let name = left.shift(); name; name = left.shift()) {
        await request(['transfers', name, 'position'], signed(form), 'PUT', { position }).catch(failure => failures.push(`${name}: ${failure.message}`));
      }
    }));
  }
  Object.assign(outcome, { state: failures.length > 0 ? 'failed' : 'done', text: [`${chosen.length - failures.length} of ${chosen.length} have their positions`, ...failures].join('. ') });
  setOutcomes(outcomes);
  readTies();
}

/** @type {(ties: Ties, readAt: string) => Child} */
function tieForm({ awaited: all, unheard }, readAt) {
  const awaited = all.slice(0, listedTies);
  /** @param {SubmitEvent} event */
  const onsubmit = event => {
    event.preventDefault();
    oneAtATime(() => givePositions(/** @type {HTMLFormElement} */(event.target)));
  };
  const takeLast = () => awaited.forEach(({ last = '' }, i) => slot('positions').querySelectorAll('select')[i].value = last === 'open' ? '' : last);
  const mayGive = now.utility?.access === 'operate' && awaited.length > 0;
  return [unheard.length > 0 && html('p', { class: 'verdict' }, `These nodes do not answer, and may be waiting too: ${shorten(unheard.join(', '), 200)}`),
    html('p', {}, `At ${readAt.slice(0, -4)}, ${all.length === 0 ? 'no tie was' : all.length === 1 ? '1 tie was' : `${number(all.length)} ties were`} waiting.`,
      all.length > listedTies && ` The rest follow once these ${listedTies} are given.`),
    awaited.length > 0 && html('form', { id: 'positions', 'data-key': readAt, onsubmit }, mayGive && html('p', { class: 'bar' },
      html('button', { type: 'button', onclick: takeLast }, 'Choose each one\'s last position'), html('button', { class: 'confirm' }, 'Give the positions…')),
    table(['Tie', 'Feeders', 'Last logged', 'Now'], awaited.map(tie => [tie.name, tie.feeders.map(name => [html('a', { href: linkTo(name) }, name), ' ']), tie.last ?? 'not known',
      mayGive && html('select', { name: tie.name, 'aria-label': `Position of ${tie.name}` },
        [['', 'not given'], ['home', 'home: its normal position'], ['away', 'away: the tie is closed']].map(([value, text]) => html('option', { value }, text)))])))];
}

const tiesView = () => html('div', { class: 'spaced' }, panel(['Ties that wait for their positions', html('span', { class: 'actions' }, html('button', { onclick: readTies }, 'Ask again'))],
  html('div', { id: 'ties' }, shownTies.answer, shownTies.ties && tieForm(shownTies.ties, shownTies.readAt ?? ''))));
