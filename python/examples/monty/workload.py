"""Monty's part of the example: synthetic objects, learning modules, and one process that votes.

Nothing here uses seqmail. `SingleProcess` is the reference for the distributed run.
"""

import dataclasses
import hashlib
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from tbp.monty.cmp import Message
from tbp.monty.context import RuntimeContext
from tbp.monty.frameworks.experiments.mode import ExperimentMode
from tbp.monty.frameworks.models.evidence_matching.learning_module import EvidenceGraphLM
from tbp.monty.frameworks.models.evidence_matching.model import MontyForEvidenceGraphMatching
from tbp.monty.geometry import SurfacePoseVectors

# The semi-axes of three ellipsoids, in meters.
OBJECTS = {"egg": (0.04, 0.045, 0.06), "pebble": (0.06, 0.045, 0.03), "melon": (0.05, 0.055, 0.07)}
TARGET_OBJECT = "egg"
TRAINING_POINT_COUNT = 200
OFF_OBJECT_PROBABILITY = 0.15

Evidence = dict[str, NDArray[np.float64]]
Vote = dict[str, Any] | None


@dataclasses.dataclass(frozen=True)
class Parameters:
    module_count: int = 12
    step_count: int = 100
    seed: int = 0


class Column:
    """A trained learning module, and the sensor that feeds it."""

    def __init__(self, key: int, seed: int) -> None:
        self.sensor_generator = np.random.default_rng([seed, key])
        self.runtime_context = RuntimeContext(rng=np.random.RandomState([seed, key]))
        self.learning_module = EvidenceGraphLM(
            max_match_distance=0.01,
            tolerances={"patch": {"hsv": np.array([0.1, 0.2, 0.2])}},
            feature_weights={"patch": {"hsv": np.array([1, 0.5, 0.5])}},
            use_multithreading=False,
        )
        self.learning_module.learning_module_id = f"LM_{key}"
        for object_name in OBJECTS:
            self._learn_object(object_name)
        self._start_episode(ExperimentMode.EVAL, TARGET_OBJECT)

    def sense_target(self) -> None:
        """Updates the hypotheses, unless the sensor is off the object. Then it will not vote."""
        is_on_object = self.sensor_generator.random() >= OFF_OBJECT_PROBABILITY
        if is_on_object:
            percept = self._sample_percept(TARGET_OBJECT)
            self.learning_module.matching_step(self.runtime_context, [percept])
        self.learning_module.add_lm_processing_to_buffer_stats(lm_processed=is_on_object)

    def apply_votes(self, own_vote: Vote, neighbor_votes: Sequence[Vote]) -> None:
        """Does this module's share of Monty's `_vote`, as module 0 of a star."""
        voters = [list(range(1, len(neighbor_votes) + 1))] + [[] for _ in neighbor_votes]
        star = create_monty([self.learning_module] + [None] * len(neighbor_votes), voters)
        self.learning_module.receive_votes(star._combine_votes([own_vote, *neighbor_votes])[0])
        star.update_stats_after_vote(self.learning_module)

    def get_evidence(self) -> Evidence:
        hypotheses = self.learning_module._hypotheses
        return {name: np.asarray(hypotheses[name].evidence) for name in hypotheses}

    def _learn_object(self, object_name: str) -> None:
        self._start_episode(ExperimentMode.TRAIN, object_name)
        for _ in range(TRAINING_POINT_COUNT):
            percept = self._sample_percept(object_name)
            self.learning_module.exploratory_step(self.runtime_context, [percept])
        self.learning_module.detected_object = object_name
        self.learning_module.update_ltm_from_stm()

    def _start_episode(self, mode: ExperimentMode, object_name: str) -> None:
        self.learning_module.set_experiment_mode(mode)
        self.learning_module.reset_stm()
        target = {"object": object_name, "quat_rotation": [1, 0, 0, 0]}
        self.learning_module.fixme_reset_ground_truth(target)

    def _sample_percept(self, object_name: str) -> Message:
        semi_axes = np.array(OBJECTS[object_name])
        direction = _normalize(self.sensor_generator.normal(size=3))
        normal = _normalize(direction / semi_axes)
        tangent = _normalize(np.cross([0, 0, 1], normal))
        return Message(
            location=direction * semi_axes,
            morphological_features={
                "pose_vectors": SurfacePoseVectors(
                    np.array([normal, tangent, np.cross(normal, tangent)])
                ),
                "pose_fully_defined": True,
                "on_object": 1,
            },
            non_morphological_features={"hsv": np.array([0.5 + 0.4 * direction[2], 1, 1])},
            confidence=1.0,
            pass_message=True,
            sender_id="patch",
            sender_type="SM",
            process_features_in_lm=True,
        )


class SingleProcess:
    """All modules in one process, where Monty's own `_vote` exchanges their votes."""

    def __init__(self, parameters: Parameters) -> None:
        keys, edges = range(parameters.module_count), list_edges(parameters.module_count)
        voters = [sorted(source for source, target in edges if target == key) for key in keys]
        self.columns = [Column(key, parameters.seed) for key in keys]
        self._monty = create_monty([column.learning_module for column in self.columns], voters)

    def sense_target(self) -> None:
        for column in self.columns:
            column.sense_target()

    def exchange_votes(self) -> None:
        self._monty._vote()


def list_edges(module_count: int) -> list[tuple[int, int]]:
    """Returns a directed ring in which each module votes for the previous and the next two."""
    if module_count < 4:
        raise ValueError(f"module_count must be at least 4, not {module_count}")
    keys = range(module_count)
    return [(key, (key + offset) % module_count) for key in keys for offset in (-1, 1, 2)]


def create_monty(learning_modules: list[Any], voters: list[list[int]]) -> Any:
    return MontyForEvidenceGraphMatching(
        sensor_modules=[],
        learning_modules=learning_modules,
        motor_system=None,
        sm_to_agent_dict={},
        sm_to_lm_matrix=[[] for _ in learning_modules],
        lm_to_lm_matrix=None,
        lm_to_lm_vote_matrix=voters,
        min_eval_steps=0,
        min_train_steps=0,
        num_exploratory_steps=0,
    )


def hash_evidence(evidence: Evidence) -> str:
    digest = hashlib.sha256()
    for name, values in evidence.items():
        digest.update(f"{name} {values.dtype} {values.shape}".encode() + values.tobytes())
    return digest.hexdigest()


def _normalize(vector: NDArray[np.float64]) -> NDArray[np.float64]:
    return vector / np.linalg.norm(vector)
