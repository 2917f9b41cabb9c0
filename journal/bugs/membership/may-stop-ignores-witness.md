# `may-stop` allowed the stop of a witness that the chain needed

**Found** by a model, testing 0.7.0 from outside.

**Cause.** The verdict counted the validators whose marks the node holds as staying, and said yes for every follower.

**Fix.** The witness tells its node whose marks it stores. Those wards leave with a validator, and a peer that asks for leave meanwhile learns of them by `Request::LeavesWith`. A node that counts no voters, such as a follower, refuses while it has wards.

**Rejected.** Refusing every witness would leave a ring of validators no way to update. Having the witness stop its wards at the leave would let a mere question stop the chain.

**Cost.** A lying validator can name wards that it has not, and so have leaves refused. A node that is only a witness still has no `may-stop`.

**Tests.** Two in `tests/test_wards.py`, which fail without the fix. The script held for both kinds, and so did its control.
