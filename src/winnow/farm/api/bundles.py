"""Takes in the bundles of large builds, through a file and not through memory."""

import asyncio
import tempfile
from pathlib import Path
from typing import Annotated

from fastapi import APIRouter, Request, Response
from fastapi import Path as InPath

from winnow.farm.api.common import ApiError, Farm, Reader, Submitter, answer, gives, takes
from winnow.farm.api.ingest import Intake, receive
from winnow.farm.api.shapes import BundleState
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import blob_id
from winnow.trace.targets.bundles import MAX_BUNDLE_BYTES

router = APIRouter(prefix="/v1")

BundleId = Annotated[str, InPath(pattern="^[0-9a-f]{64}$", description="The archive's id.")]


@router.get("/bundles/{bundle}", responses=gives(BundleState))
async def bundle_state(farm: Farm, token: Reader, bundle: BundleId) -> Response:
    """Whether the farm has saved a bundle. Its bytes are at /v1/traces/{id}, like any file's."""
    return answer(BundleState(await farm.prove(farm.coordinator.frontend.has_bundle(bundle))))


@router.put("/bundles/{bundle}", responses=gives(BundleState), openapi_extra=takes(bytes))
async def save_bundle(request: Request, farm: Farm, token: Submitter, bundle: BundleId) -> Response:
    """Save the bundle of a large build. Do it before sending a trace or a target that names it."""
    intake: Intake = request.app.state.intake
    await farm.prove(farm.coordinator.storage.require_writable())
    if intake.bundles.locked():
        raise ApiError("busy", "other bundles are arriving; try again")
    async with intake.bundles:
        try:
            with tempfile.NamedTemporaryFile(prefix="winnow-bundle-") as spool:
                async for piece in receive(request, MAX_BUNDLE_BYTES):
                    await asyncio.to_thread(spool.write, piece)
                spool.flush()
                if await asyncio.to_thread(blob_id, Path(spool.name)) != bundle:
                    raise BadInputError(f"what arrived is not the bundle {bundle}")
                await farm.coordinator.frontend.save_bundle(Path(spool.name), token.name)
        except OSError as error:
            raise ApiError("refused", f"the coordinator has no room for it: {error}") from error
    return answer(BundleState(is_saved=True))
