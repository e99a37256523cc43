// What the API says of machines.

interface Machine {
  name: string; centre?: string; address?: string; metered?: boolean; build: string | null; last_word_s: number | null;
  agents: number; gateways: number; api: boolean; troubles: { cause: string; text: string; nodes?: string[] }[];
}

interface Machines { machines: Machine[] }

interface Utility { machine_count: number; stopped_machines?: string[]; attention: Notice[] }

interface LiveSite { node: string }
