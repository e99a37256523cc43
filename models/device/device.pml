/* A relay as makers build it. Once its timer has run out in a pickup, no pulse takes that back. */

#define UP (device.boot == 0)
#define LEASED (UP && device.group != DEFAULT && !device.taken && !device.dead)

inline restartTimer() {
	choose(device.timer, T - DRIFT, T + DRIFT);
	device.overdue = 0
}

inline toDefault() { device.group = DEFAULT; device.timer = 0; device.overdue = 0 }

inline clear(w) { w.what = 0; w.left = 0; w.certain = 0 }

inline land(w) {
	if
	:: w.what == PULSE -> when(LEASED && device.overdue == 0, restartTimer())
	:: w.what != PULSE && w.what != device.group && !device.pickedUp && !(device.taken && RULE(PERSON_WINS)) ->
		require(!device.taken, Undone);
		reach(LATE_WRITE_LANDS, w.left == 0 && !node.accepted && node.open == w.what);
		printf("the device takes group %d\n", w.what);
		if
		:: w.what == DEFAULT -> toDefault()
		:: else -> device.group = w.what; restartTimer()
		fi
	:: else
	fi;
	clear(w)
}

#define MUST_FALL_BACK (LEASED && device.timer == 0 && (!device.pickedUp || device.overdue == STAGGER))
#define WRITE_DUE(w) (w.what != 0 && w.left == 0)

inline deviceActs() {
	if
	:: MUST_FALL_BACK -> printf("the device falls back\n"); toDefault()
	:: UP -> device.pickedUp = !device.pickedUp; when(!device.pickedUp && device.overdue > 0, toDefault())
	:: choose(i, 0, 1);
		if
		:: writes[i].what != 0 -> land(writes[i])
		:: writes[i].what != 0 && !writes[i].certain -> clear(writes[i])
		:: else
		fi
	:: POWER && UP ->
		printf("the device restarts\n");
		device.boot = BOOT; device.pickedUp = 0; clear(writes[0]); clear(writes[1]);
		if
		:: RULE(POWERS_UP_ON_DEFAULT) && !device.taken -> toDefault()
		:: else -> restartTimer()
		fi
	:: PERSON && UP && !device.taken -> device.taken = 1; choose(device.group, 1, GROUPS); device.timer = 0; device.overdue = 0
	fi
}

inline tickDevice() {
	if
	:: LEASED && device.timer == 0 -> device.overdue++
	:: LEASED && device.timer > 0 -> device.timer--
	:: else
	fi;
	DOWN(device.boot); DOWN(writes[0].left); DOWN(writes[1].left)
}
