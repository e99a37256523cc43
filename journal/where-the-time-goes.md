# Where the time goes

## The question

Does target A hold on five servers of 8 cores, and if not, is it the cores, the tail or the waiting? It needs 40 cores for the agents and more for the field,
and a real network between them, so one machine cannot tell. Larkspur on 32 quiet cores comes first, to find the bottlenecks.
