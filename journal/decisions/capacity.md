# Twice the payments

## The question for separate machines

Do four validators with eight cores each carry 45,000 transfers a second through a migration, and what binds if they do not?
They and their clients need 40 cores, which no single machine here has. The smallest cluster that answers it is four validators and one machine for the clients.
