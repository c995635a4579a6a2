# The LoRA recipe failed on PyTorch's transformer layers, and on bfloat16 models

Found by a model tester. An adapter on `linear1` of `nn.TransformerEncoderLayer` trained, but its evaluation raised `AttributeError`. A bfloat16 model raised a dtype error.

**Cause.** Those layers read a child's `weight` instead of calling it. The float32 adapter got the model's inputs unconverted.

**Fix.** An adapted layer has a `weight` that includes the adapter, and converts its inputs and outputs.

**Tests.** `test_lora_recipe_adapts_a_layer_whose_weight_is_read_directly` and `test_lora_recipe_adapts_a_bfloat16_model`.
