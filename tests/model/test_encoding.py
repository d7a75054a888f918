import numpy as np
import pytest

from ridethrough.model.encoding import ENCODER, RUN_LENGTH_ENCODER, make_decoder


@pytest.mark.parametrize("dtype", [np.int64, np.int32, np.bool_, np.float64])
@pytest.mark.parametrize("run_lengths", [(0, 0, 0), (1, 1, 1), (0, 0, 3000), (1, 2998, 1)])
@pytest.mark.parametrize("encoder", [ENCODER, RUN_LENGTH_ENCODER], ids=["plain", "runs"])
def test_an_array_is_decoded_with_its_values_and_type(encoder, run_lengths, dtype):
    array = np.array([-1, 0, 7]).repeat(run_lengths).astype(dtype)
    decoded = make_decoder(object, accepts_runs=True).decode(encoder.encode(array))
    assert decoded.dtype == dtype and decoded.tolist() == array.tolist() and decoded.flags.writeable


def test_only_a_decoder_of_trusted_input_expands_runs():
    data = RUN_LENGTH_ENCODER.encode(np.zeros(3000, np.int64))
    assert len(data) < 20
    with pytest.raises(ValueError, match="unknown extension code"):
        make_decoder(object).decode(data)
