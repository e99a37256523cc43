# A generating or charging site was shown as off

**Found by** an independent test of gateways, after public reports of such inverters.

**How it showed.** A map with two inverters was read as its last, which had a fault. A meter's serial number hid a replaced inverter.
A battery that charged at 90% was shown as disconnected. Ten times the true power was shown as known. An inverter that fell asleep after a write crashed its node.

**Cause.** Discovery kept the last address of each model. Only positive watts overrode a state of "asleep". Nothing bounded a power, or looked at the controls again after a write.

**Fix.** Each common model begins a device. Only the inverter's models are used, with any device's storage, and two inverters are refused.
Watts or vars of either sign, or operating storage, put a site on the grid. `ECPConn` is not used, since it may be on all night. Over twice `WMax` is no reading.
The offsets were checked against SunSpec's published models.

**Cost.** A site with two inverters in one map counts at nameplate.

**Tests.** Those in `sunspec/devices_test.go`.

A second independent test found that only a limited inverter's map was ever checked again. Now every map is, for two requests in 10 s: `TestASecondInverterThatJoinsAMapIsNoticed`.
