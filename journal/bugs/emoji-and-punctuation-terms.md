# Keywords missed some emoji, and confused others

## Symptom

About 70 pairs of a query and a text were sent to a running cluster, and compared with the rules in the manual. These broke them:

| Query | Text | Result | Cause |
|---|---|---|---|
| `⭐`, `⏰`, `🆗`, `⬆️` | The same | No match | Two hand-written ranges defined the emoji. |
| `🇩🇪`, `👍🏽` | `🇩🇰`, `👎🏽` | A match | Each regional indicator and each skin tone was a term. |
| `acme` | `Acme™` | No match | Normalization ran first, and gave `acmetm`. |
| `caroline` | `Caroline‘s` | No match | Words were split only at ASCII punctuation, and Unicode's word boundaries keep `‘`, `·` and `،` inside a word. |
| `lodz` | `Łódź` | No match | A stroke has no Unicode decomposition. |

## Fix

The tokenizer takes the emoji and punctuation properties from `unicode-properties`, and splits emoji off before it normalizes. A flag is one term, and skin tones are dropped. Five letters are folded by a table.
Symbols that are no emoji, such as `★`, are no longer terms. The index format keeps its number, because no release has stored terms.

The cases are in `texts_give_the_documented_terms`.
