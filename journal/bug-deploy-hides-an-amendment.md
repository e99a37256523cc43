# `deploy` blamed a sound inventory during an amendment

**Found by** the audit's `missteps refused`.

**How it showed.** While a relay was being added, `deploy` with the old plan and inventory was refused because that relay had no device. It did not say that a rollout was under way.

**Cause.** Since `deploy` takes new hosts during a rollout, it holds the inventory against the next plan first.

**Fix.** That refusal says which plan it means, and names the rollout.

**Test.** `TestAudit`, in `amendments`.
