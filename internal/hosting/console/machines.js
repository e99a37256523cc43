// The machines, and what is wrong with each.

const machinesLink = '#machines', listedMachines = 200;

/** @param {{node: string, machine?: string}} node */
const onMachine = ({ machine }) => machine ? ` (machine ${machine})` : '';

/** @param {Notice} notice */
const machineNotice = ({ severity, text }) => html('tr', {},
  html('td', {}, chip(severity, severity)), html('td', {}, html('a', { href: machinesLink }, 'Machines')), html('td', {}, text));

/** @param {Machine} m */
function machineRow(m) {
  const troubles = m.troubles.map(({ cause, text, nodes }) => html('div', {},
    chip(cause === 'second_node' ? 'alarm' : 'warning', cause.replaceAll('_', ' ')), ` It ${text}`, nodes && ` (${nodes.join(', ')})`));
  return [m.name, m.centre ?? '', m.address ?? '', number(m.agents), number(m.gateways), m.api ? 'yes' : '', m.build ?? 'not known',
    [m.last_word_s === null ? 'none yet' : `${age(m.last_word_s)} ago`, m.metered && chip('note', 'metered')], troubles.length > 0 ? troubles : 'none found'];
}

/**
 * Those with trouble come first.
 * @param {Machines} all
 * @param {string} search
 */
function machinesView({ machines }, search) {
  const found = machines.filter(m => `${m.name}\n${m.centre ?? ''}`.toLowerCase().includes(search.toLowerCase())).sort((a, b) => b.troubles.length - a.troubles.length);
  return panel(`Machines (${number(found.length)})`,
    html('div', { class: 'scroll', id: 'machines' },
      table(['Machine', 'Centre', 'Address', 'Agents', 'Gateways', 'API', 'Build', 'Last word', 'Trouble'], found.slice(0, listedMachines).map(machineRow))),
    found.length > listedMachines && html('p', { class: 'note' }, `There are ${number(found.length - listedMachines)} more. Search for a machine's name or its centre.`));
}
