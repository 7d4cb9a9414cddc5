from .story import Story


class Mixed(Story):
    def mixed(self, verb, status="OK", **fields):
        self.call(0, "mixed", 1, 1.1, status, segment="mixed", target=3, verb=verb, **fields)

    def test_right_values_pass(self):
        self.mixed("accumulate")
        self.mixed("get", wrong=[])
        self.mixed("swap", should_be=-7, old=-7)
        self.breaks()

    def test_a_wrong_byte(self):
        self.mixed("get", wrong=[4100])
        self.breaks("mixed")

    def test_a_wrong_old_value(self):
        self.mixed("fetch_add", should_be=0, old=1)
        self.breaks("mixed")

    def test_a_loss_needs_a_reason(self):
        self.mixed("fetch_add", "LOST", should_be=0, old=-1)
        self.breaks("needless-loss")
