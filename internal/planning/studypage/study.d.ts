// A feeder's data, as feeder.go and state.go write it.

type Conditions = { b: number; max: number }[] | null;

type ElementName = 'phase' | 'ground' | 'reverse_phase' | 'reverse_ground';

interface PlannedRelay {
  name: string; parent: number; ct_ratio: number; hold_ns: number;
  ladder: (Partial<Record<ElementName, Overcurrent>> & { fuse?: boolean })[];
  valid: Conditions[];
  sites: DrawnSite[];
  ties: { name: string; line: number; transfers: string[] }[];
}

interface Pair { primary: number; backup: number; ordered: boolean; compatible: Conditions[][] }

interface SolvedFault extends MarkedFault { where: string; ground: boolean }

interface PairCase { pair: number; reversed: [boolean, boolean]; faults: SolvedFault[] }

interface State { name: string; groups: number[]; closed: number; opened: number; cases: PairCase[] }

interface Feeder {
  busbar: string; relays: PlannedRelay[]; own: number; pairs: Pair[];
  bounds: { name: string; transfer?: string }[] | null; states: State[]; shapes: Shapes;
}
