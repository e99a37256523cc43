// The machines, and what is wrong with each.

const machinesLink = '#machines', listedMachines = 200;

/** @param {{node: string, machine?: string}} node */
const onMachine = ({ machine }) => machine ? ` (machine ${machine})` : '';

/** @param {Notice} notice */
const machineNotice = ({ severity, text }) => html('tr', {},
  html('td', {}, chip(severity, severity)), html('td', {}, html('a', { href: machinesLink }, 'Machines')), html('td', {}, text));

// Each answer takes a roll call. So the page asks about the first few machines, one at a time, and again only once their troubles change.
const checkedMachines = 20, verdictLastsMs = 60000;

/** @type {{under: string, asking: boolean, of: Map<string, {safe?: boolean, message: string, at: number}>}} */
const reboots = { under: '', asking: false, of: new Map() };

/** @param {string} machine */
async function askReboot(machine) {
  const { of } = reboots, at = performance.now();
  reboots.asking = true;
  const { safe, message } = await request(['can-stop'], { machine, wait: '3s' }).catch(failure => ({ message: failure.message }));
  of.set(machine, { safe, message, at });
  reboots.asking = false;
}

/** @type {(all: Machine[], shown: Machine[]) => void} */
function checkReboots(all, shown) {
  const under = JSON.stringify(all.map(m => m.troubles.map(t => t.cause)));
  if (under !== reboots.under) Object.assign(reboots, { under, of: new Map() });
  const next = shown.toSorted((a, b) => b.agents - a.agents).slice(0, checkedMachines).find(m => !reboots.of.has(m.name));
  if (next && !reboots.asking) askReboot(next.name);
}

/** @param {string} machine */
function rebootCell(machine) {
  const verdict = reboots.of.get(machine), ageMs = performance.now() - (verdict?.at ?? 0);
  const ask = html('button', { onclick: () => askReboot(machine), 'aria-label': `May ${machine} be rebooted?` }, verdict ? 'Ask again' : 'Ask');
  if (!verdict || ageMs > verdictLastsMs) return [verdict && html('span', { class: 'note' }, 'The answer is too old. '), ask];
  return [chip(verdict.safe ? 'good' : 'alarm', verdict.safe ? 'yes, by itself' : verdict.safe === false ? 'NO' : 'not known'), ask,
    html('div', { class: 'note why' }, `${age(ageMs / 1000)} ago: ${verdict.message}`)];
}

/** @param {Machine} m */
function machineRow(m) {
  const troubles = m.troubles.map(({ cause, text, nodes }) => html('div', {},
    chip(cause === 'second_node' ? 'alarm' : 'warning', cause.replaceAll('_', ' ')), ` It ${text}`, nodes && ` (${nodes.join(', ')})`));
  return [m.name, m.centre ?? '', m.address ?? '', number(m.agents), number(m.gateways), m.api ? 'yes' : '', m.build ?? 'not known',
    [m.last_word_s === null ? 'none yet' : `${age(m.last_word_s)} ago`, m.metered && chip('note', 'metered')], troubles.length > 0 ? troubles : 'none found', rebootCell(m.name)];
}

/**
 * Those with trouble come first.
 * @param {Machines} all
 * @param {string} search
 */
function machinesView({ machines }, search) {
  const found = machines.filter(m => `${m.name}\n${m.centre ?? ''}`.toLowerCase().includes(search.toLowerCase())).sort((a, b) => b.troubles.length - a.troubles.length);
  checkReboots(machines, found.slice(0, listedMachines));
  return panel(`Machines (${number(found.length)})`,
    html('div', { class: 'scroll', id: 'machines' },
      table(['Machine', 'Centre', 'Address', 'Agents', 'Gateways', 'API', 'Build', 'Last word', 'Trouble', 'May be rebooted'], found.slice(0, listedMachines).map(machineRow))),
    found.length > listedMachines && html('p', { class: 'note' }, `There are ${number(found.length - listedMachines)} more. Search for a machine's name or its centre.`));
}
