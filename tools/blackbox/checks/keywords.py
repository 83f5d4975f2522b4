"""The documented keyword scores, with a tokenizer that suffices for the workload's texts.

Those have no contractions, and no inflection of a queried word other than its plural.
"""

import functools
import math
import re
import unicodedata
from collections import Counter
from collections.abc import Iterable

# The English stop words of NLTK, without contractions and without those that stay searchable.
STOP_WORD_TEXT = """
a about above after again against all am an and any are as at be because been before being below
between both but by can did do does doing down during each few for from further had has have having
he her here hers herself him himself his how i if in into is it its itself just ll me more most my
myself no nor not now of off on once only or other our ours ourselves out over own re s same she
should so some such t than that the their theirs them themselves then there these they this those
through to too under until up ve very was we were what when where which while who whom why with you
your yours yourself yourselves
"""
STOP_WORDS = frozenset(STOP_WORD_TEXT.split())
WORD_PATTERN = re.compile(r"(?:[a-z0-9]|(?<=\d)\.(?=\d))+")
HAN_PATTERN = re.compile(r"[\u4e00-\u9fff]+")
K1, B = 1.2, 0.75


@functools.lru_cache(maxsize=200_000)
def count_terms(text: str) -> Counter[str]:
    folded = re.sub(r"[\u0300-\u036f]", "", unicodedata.normalize("NFKD", text.casefold()))
    words = (word for word in WORD_PATTERN.findall(folded) if word not in STOP_WORDS)
    terms = Counter(word.removesuffix("s") if word.isalpha() else word for word in words)
    for run in HAN_PATTERN.findall(folded):
        terms.update([*run, *(run[index : index + 2] for index in range(len(run) - 1))])
    return terms


class KeywordScorer:
    """Scores the texts of one assistant, given those of all its live memories."""

    def __init__(self, keywords: str, texts: Iterable[str]) -> None:
        documents = list(map(count_terms, texts))
        self._mean_length = sum(each.total() for each in documents) / len(documents)
        frequencies = {
            term: sum(term in each for each in documents) for term in count_terms(keywords)
        }
        self._idfs = {
            term: math.log(1 + (len(documents) - count + 0.5) / (count + 0.5))
            for term, count in frequencies.items()
        }

    def score_text(self, text: str) -> tuple[float, float]:
        """Returns the BM25 score and the keyword score."""
        terms = count_terms(text)
        if not (
            matches := [(idf, terms[term]) for term, idf in self._idfs.items() if term in terms]
        ):
            return 0.0, 0.0
        saturation = K1 * (1 - B + B * terms.total() / self._mean_length)
        score = sum(idf * count * (K1 + 1) / (count + saturation) for idf, count in matches)
        return score, score / sum(self._idfs.values())
