# A thousand validators on 0.7.0

## The question

Do 1,000 validators with 1.2 cores each keep the five promises at 1,500 transfers a second on 20 million accounts, while a tenth are killed and later a region is cut off? How long is H to F, and what does a validator cost?
One machine cannot answer that: it has neither the cores nor the distance.
