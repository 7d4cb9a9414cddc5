# A load dropped tiles that the program had chosen

**Found by.** An independent test of the Python package.

**How it showed.** Tiles of whole rows came back as half rows on four ranks.

**Cause.** The load took tiles for the default if they equalled it. It also changed an array's byte order.

**Fix.** A tiling records whether it is the default, a result inherits that from its operand, and the save has it. Earlier saves do not say,
so their tiles are kept. The type is kept too.

**What lost.** Always keeping the tiles leaves a larger job's new ranks without any.

**Test.** `stories.python_load_keeps_chosen_tiles`, `Bindings.PythonExchange`, and `saves.Python` with archives of both versions.

**Cost.** An earlier save's default tiles are not spread anew. `a.copy(tile=None)` does that.

**Attack.** An independent test read the change, and ran the previous version's Python tests on it, with NumPy 1.24 and 2. It found nothing
here.
