# On a genesis folder, `rehearse` admitted code by the rules of protocol 1

Found by a model that wrote none of the code, on real processes.

- **How it showed.** It passed a module without checked totals, which the chain founded on that folder refused. It refused one that reads the block's time, which the chain took. So did `runtime check`.
- **Cause.** A folder's state says protocol 1, and the module was fitted to that. The blocks themselves ran under the newest.
- **Fix.** A state without validators admits code as the newest protocol does.
- **The fix broke `calibrate`,** which enacted the running `marrow-v1` again to time transfers. The drill's test caught that. It now enacts nothing for them.
- **Test.** `a_genesis_folder_takes_the_code_that_the_chain_founded_on_it_would`.
- **Cost.** To rehearse for a chain on an older protocol, use its snapshot.
